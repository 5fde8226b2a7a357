check_mutation 'master key: use in recovery points' internal/metadatarecovery/backup/secrets.go \
  'if active == nil {' 'if true {' ./test/correctness -run RecoveryAfterKeyRotations
check_mutation 'master key: access keys are written again after the activation' internal/control/server/leader_key_ring.go \
  'len(keys) > 0 {' 'len(keys) < 0 {' ./test/correctness -run RewrittenUnderANewKey/first
check_mutation 'master key: checkpoint under a new root key' internal/metadatarecovery/backup/secrets.go \
  'checkpointMs != c.lastCheckpointMs.Load()' 'false' ./test/correctness -run RewrittenUnderANewKey/root
check_mutation 'master key: proof of every node' internal/control/schedule/master_key.go \
  'return !slices.Contains(successorIDs, id)' 'return false' ./test/correctness -run RotationWaitsForEveryNode
check_mutation 'master key: only a successor' internal/cluster/secrets.go \
  'keyIDs[:max(slices.Index(keyIDs, m.MasterKey.Id), 0)]' 'keyIDs[:slices.Index(append(slices.Clone(keyIDs), m.MasterKey.Id), m.MasterKey.Id)]' \
  ./test/correctness -run WrongMasterKey
check_mutation 'master key: readiness' internal/node/readiness.go \
  'case keyErr != nil:' 'case false:' ./test/correctness -run WrongMasterKey
check_mutation 'master key: no silent loss of an access key' internal/metadatarecovery/restore/secrets.go \
  'r.request.ReplacementKey == nil' 'false' ./test/correctness -run WrongRootKey
check_mutation 'master key: no silent loss of a cluster key' internal/metadatarecovery/restore/key_ring.go \
  'r.request.ReplacementKey == nil' 'false' ./test/correctness -run FindsTheKeyOfItsLastWrites
check_mutation 'key ring: archive before use' internal/encryption/keyring/ring.go \
  'if key.IsArchived {' 'if true {' ./test/correctness -run ClusterKeyEncryptsOnlyAfter
check_mutation 'key ring: append-only' internal/control/state/master_key.go \
  'case !keyring.IsExtension(current.KeyRing, next):' 'case !keyring.IsExtension(nil, next):' ./test/correctness -run ClusterKeyEncryptsOnlyAfter
check_mutation 'key ring: merge in a recovery' internal/metadatarecovery/restore/key_ring.go \
  'restored.KeyRing, found...' 'restored.KeyRing, found[:0]...' ./test/correctness -run FindsTheKeyOfItsLastWrites
check_mutation 'key ring: archive with each checkpoint' internal/metadatarecovery/backup/key_ring.go \
  'if ring == nil || err != nil {' 'if ring != nil || err != nil {' ./test/correctness -run FirstArchiveHasExpired
check_mutation 'key ring: the sweep keeps an unknown key' internal/maintenance/gc/sweep.go \
  's.checkArchivedKeys(ctx, extentID); err != nil' 's.checkArchivedKeys(ctx, extentID); false' ./test/correctness -run SweepKeepsAStrayCatalog
check_mutation 'key ring: a deletion keeps an unknown key' internal/maintenance/gc/delete.go \
  'c.checkArchivedKeys(ctx, extentID); err != nil' 'c.checkArchivedKeys(ctx, extentID); false' ./test/correctness -run KeyThatControlLacks/extent_with
check_mutation 'encryption: secrets of access keys' internal/control/server/leader.go \
  'GetAccessKeys(), l.getMap().MasterKey)' 'GetAccessKeys(), nil)' ./test/correctness -run NoDriveHoldsContent/default
check_mutation 'encryption: distinct nonces' internal/encryption/chunks.go \
  's.nonce[nonceLength-8:], s.chunkIndex)' 's.nonce[nonceLength-8:], 0)' ./internal/encryption -run ChangedCiphertext
check_mutation 'encryption: last chunk of a body of unknown size' internal/object/content_writer.go \
  'w.encryptor.ComputeOutputSize(0, true) == 0' 'true' ./test/correctness -run BodyOfUnknownSize
check_mutation 'name tables: a missing one proves nothing' internal/maintenance/gc/name_tables.go \
  'case tableCount == 0:' 'case tableCount < 0:' ./test/objects -run LostNameTable
check_mutation 'name tables: a referenced key keeps its table' internal/maintenance/gc/name_tables.go \
  'if len(isReferenced) > 0 || measured' 'if measured' ./test/objects -run ReturnedRowRestores
check_mutation 'name tables: search after an accepted loss' internal/maintenance/gc/delete.go \
  'if c.mayLackNames(row) {' 'if false {' ./test/objects -run RowOfAnAcceptedLoss
check_mutation 'name tables: search after any recovery' internal/control/state/recovery.go \
  'header.AbandonedIndexEpoch = header.Epoch' '' ./test/objects -run RowOfAnOldRecoveryPoint
check_mutation 'name tables: erasure of names' internal/maintenance/repack/reason.go \
  'c.UnreferencedNameCount > 0' 'false' ./test/objects -run ErasureDestroysTheKey
check_mutation 'name tables: clear text keeps its name' internal/maintenance/repack/name_table.go \
  '|| !record.isEncrypted' '' ./test/objects -run ClearTextBeside
check_mutation 'encryption: no clear text without a map' internal/encryption/keyring/cache.go \
  'clusterMap.Version > 0 && ' '' ./test/correctness -run EncryptsBeforeItHasAMap
