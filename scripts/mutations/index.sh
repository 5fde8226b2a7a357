check_mutation 'routes of splits that a recovery has lost' internal/index/routes.go \
  'slices.Delete(c.routes, i+1, end)' 'slices.Delete(c.routes, end, end)' ./internal/index -run RecoveredRouteReplaces
check_mutation 'epoch floor' internal/index/rangestate/machine.go \
  'if mutation.Epoch < c.machine.epochFloor {' 'if false {' ./internal/index/... ./test/objects -run 'EpochFloor|GatewayPausedUntil'
check_mutation 'descriptor check of a write' internal/index/rangestate/machine.go \
  'if !GetSpan(c.batch.Descriptor()).Contains(mutation.Key) {' 'if false {' ./internal/index/...
check_mutation 'descriptor check of a read' internal/index/rangestate/reader.go \
  'if !GetSpan(descriptor).Contains(read.Key) {' 'if false {' ./internal/index/...
check_mutation 'time floor of a range' internal/index/rangestate/modification_time.go \
  'if mutation.ModifiedMs >= floorMs {' 'if true {' ./internal/index -run ModificationTime
check_mutation 'correction of the time floor' internal/index/rangestate/modification_time.go \
  'floorMs = secondMs' '_ = secondMs' ./internal/index -run ModificationTime
check_mutation 'unknown fields of an index command' internal/index/rangestate/command.go \
  'return checkEncodedMutation(mutation, encoded)' 'return nil' ./internal/index/rangestate
check_mutation 'check of an index proposal' internal/index/indexserver/mutate.go \
  'shares = dropUnknownMutations(request.Mutations, shares, response)' '' ./test/membership -run UnknownFields
check_mutation 'callers of an index mutation' internal/index/indexserver/mutate.go \
  'authorizeMutations(ctx, request.Mutations) != nil' 'false' ./test/membership -run RightsOfItsRoles
check_mutation 'references read in two sites' internal/index/indexserver/two_site_read.go \
  ' || read.Kind == indexpb.Read_REFERENCES' '' ./test/correctness -run LookupFindsReferences
check_mutation 'index search in two sites' internal/index/indexserver/two_site_read.go \
  'len(read.ExtentIds) > 0' 'false' ./test/correctness -run SearchFindsReferences
check_mutation 'bucket emptiness read in two sites' internal/index/indexserver/two_site_read.go \
  ' || read.Kind == indexpb.Read_BUCKET_STATE' '' ./test/correctness -run DeletesNoBucket
check_mutation 'versioning state in the range' internal/index/rangestate/objects.go \
  'if c.isBucketVersioned() {' 'if false {' ./test/correctness -run StaleMapDestroysNoVersion
check_mutation 'versioning state in a replacement of metadata' internal/index/rangestate/objects.go \
  'return indexpb.Status_BUCKET_VERSIONED, nil' '' ./internal/index -run UnversionedMutation
check_mutation 'order of bucket configurations' internal/index/rangestate/versions.go \
  'configuration.GetVersion() > c' 'configuration.GetVersion() != c' ./internal/index -run KeepsItsKindOfVersion
check_mutation 'versions written in the same batch' internal/replication/logstore/written_keys.go \
  'return found ||' 'return found &&' ./internal/index -run KeepEveryVersion
check_mutation 'references of noncurrent versions' internal/index/rangestate/version_rows.go \
  'range listExtentIDs(version.Locators)' 'range listExtentIDs(nil)' ./test/objects -run NoncurrentVersionsSurvive
check_mutation 'delete markers in the emptiness of a bucket' internal/index/rangestate/buckets.go \
  ', makeHistorySpan(keys)' '' ./internal/index -run DeleteMarkerPrevents
check_mutation 'no delete marker in a closing bucket' internal/index/rangestate/buckets.go \
  'c.isBucketVersioned()' 'false' ./internal/index -run DeleteMarkerPrevents
check_mutation 'configuration version of an expiry' internal/index/rangestate/expiry.go \
  'configuration.Version != expiry' 'configuration.Version < expiry' ./internal/index -run OnlyWhatItExamined
check_mutation 'position of an expired version' internal/index/rangestate/expiry.go \
  'len(newest) != 1' 'len(newest) == 0' ./internal/index -run OnlyWhatItExamined
check_mutation 'retained versions of an expiry' internal/index/rangestate/expiry.go \
  'range expiry.RetainedVersionNumbers' 'range []uint64{}' ./internal/maintenance/expiry -run DeletionDuringScan
check_mutation 'age of an expired version' internal/index/rangestate/expiry.go \
  'ageStartMs < *cutoffMs' 'ageStartMs <= *cutoffMs' ./internal/maintenance/expiry -run WrongTimes
check_mutation 'restoration cancels an expiry' internal/index/rangestate/versions.go \
  'newest[0].MetadataVersionId++' '' ./internal/index -run OnlyWhatItExamined
check_mutation 'order of merged records' internal/index/rangestate/relocation.go \
  ' || !slices.EqualFunc(locators[start:end], relocation.OldLocators, (*clusterpb.Locator).EqualVT)' '' ./internal/index -run RelocationMerges
check_mutation 'fence of old ranges' internal/index/indexserver/recovery.go \
  's.host.RetireSuperseded(successor)' '' ./test/correctness -run DeclaredLostServeNothing
