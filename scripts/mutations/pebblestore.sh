check_mutation 'retention of corrupt stores' internal/pebblestore/quarantine.go \
  'slices.Contains(names, name);' 'len(names) < 0 || config.FS.RemoveAll(config.FS.PathJoin(config.Directory, name)) != nil;' ./internal/pebblestore -run LaterCorrupt
check_mutation 'pinned store directory' internal/pebblestore/pinned_filesystem.go \
  'actual != *expected' 'actual != actual' -vet=off ./internal/pebblestore -run DirectorySwapped
check_mutation 'ledger of commits' internal/pebblestore/ledger.go \
  'if balance.heldWeight != balance.requiredWeight {' 'if false {' ./internal/pebblestore -run LostSyncedData
check_mutation 'ledger across streams' internal/pebblestore/ledger.go \
  'balances[streamIndex].heldWeight = l.commitWeight' \
  'clear(balances); balances[streamIndex] = streamBalance{l.commitWeight, l.streams[streamIndex].committedWeight}' ./internal/pebblestore -run Ledger
check_mutation 'ledger entry for earlier tables' internal/pebblestore/store.go \
  '|| hasIngestion {' '|| hasIngestion || true {' ./internal/pebblestore -run Ledger
check_mutation 'rewrite of moved tables' internal/pebblestore/purge.go \
  'table.Properties.NumDeletions == 0' 'true' ./internal/pebblestore -run Purge
check_mutation 'retirement of WALs and MANIFESTs' internal/pebblestore/purge.go \
  'errors.Join(s.retireFiles(ctx), s.Err())' 's.Err()' ./internal/pebblestore -run Purge
