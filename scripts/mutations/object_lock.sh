check_mutation 'lock: refusal of a deletion' internal/index/rangestate/versions.go \
  'if !version.Lock.AllowsDeletion(' 'if false && !version.Lock.AllowsDeletion(' ./internal/index -run 'Lock'
check_mutation 'lock: legal hold' internal/index/indexpb/object_lock.go \
  '!l.GetLegalHold() && ' '' ./internal/index -run 'Lock'
check_mutation 'lock: no bypass of compliance' internal/index/indexpb/object_lock.go \
  ' && l.GetMode() == clusterpb.RetentionMode_RETENTION_GOVERNANCE' ' && l.GetMode() != clusterpb.RetentionMode_RETENTION_NONE' ./test/s3 -run ComplianceRetention
check_mutation 'lock: no shorter retention' internal/index/indexpb/object_lock.go \
  ' && next.RetainUntilMs >= l.RetainUntilMs' '' ./test/s3 -run ComplianceRetention
check_mutation 'lock: no change of mode' internal/index/indexpb/object_lock.go \
  'next.GetMode() == l.Mode && ' '' ./test/s3 -run ComplianceRetention
check_mutation 'lock: default retention' internal/index/rangestate/versions.go \
  'c.buildNewLock()' 'c.mutation.Arguments.GetLock()' ./test/correctness -run AppliesTheDefaultRetention
check_mutation 'lock: bucket without object lock' internal/index/rangestate/object_lock.go \
  'return indexpb.Status_OBJECT_LOCK_DISABLED' 'return indexpb.Status_OK' ./internal/index -run StoresNoLock
check_mutation 'lock: ranges keep object lock' internal/index/indexpb/configuration.go \
  'cmp.Or(c.ObjectLock, previous.GetObjectLock())' 'cmp.Or(c.ObjectLock)' ./internal/index -run LockedNullVersion
check_mutation 'lock: control keeps versioning enabled' internal/control/client/tables.go \
  'if bucket.ObjectLock != nil && ' 'if false && ' ./test/s3 -run ComplianceRetention
check_mutation 'lock: rules skip a retained version' internal/lifecycle/lifecycle.go \
  ' || !listed.Object.Lock.AllowsDeletion(e.Now.UnixMilli(), false)' '' ./test/correctness -run OnlyAfterItsLock
check_mutation 'lock: recovered control adopts object lock' internal/metadatarecovery/restore/buckets.go \
  'if bucket.ObjectLock == nil && objectLock != nil' 'if false' ./test/correctness -run AdoptsTheObjectLock
check_mutation 'lock: cluster version' internal/s3/lock_configuration.go \
  '!r.clusterMap.Supports(release.ObjectLock)' 'false' ./test/correctness -run ObjectLockWaits
check_mutation 'lock: right to bypass' internal/s3/access.go \
  ' && (permissions != permissionBypass || accessKey.BypassGovernance)' '' ./test/s3 -run RightBypasses
check_mutation 'lock: right to lock' internal/s3/lock.go \
  '!allowsPrefix(r.accessKey, r.bucketName, r.key, permissionLock)' 'false' ./test/s3 -run RightLocks
check_mutation 'admin certificate: guard' internal/admin/rights.go \
  '!isGuarded || getCaller(ctx).HasCertificate' '!isGuarded || getCaller(ctx).HasCertificate || getCaller(ctx).HasFullKey' ./test/admincli -run OnlyTheAdminCertificate
check_mutation 'admin certificate: not that of a node' internal/node/admin_access.go \
  'return err == nil' 'return err == nil || len(conn.ConnectionState().VerifiedChains) > 0' ./test/admincli -run OnlyTheAdminCertificate
check_mutation 'admin certificate: a change of keys conflicts with the revocation of its caller' internal/admin/keys.go \
  'if !caller.HasCertificate {' 'if false && !caller.HasCertificate {' ./test/membership -run MissesNoConcurrentKey
check_mutation 'undelete of a displaced null version' internal/object/undelete.go \
  ' || nullVersion != nil && ' ' || false && nullVersion != nil && ' ./test/correctness -run OwnerRestores
check_mutation 'lock: model of the fault harnesses' internal/index/indexpb/object_lock.go \
  'l.GetRetainUntilMs() > nowMs && ' 'l.GetRetainUntilMs() > nowMs+5000 && ' ./test/simulation -run 'TestMetadataRecovery$'
