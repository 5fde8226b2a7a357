check_mutation 'block count of a completed rebuild' internal/maintenance/repair/task.go \
  ' || row.BlockCount != t.row.BlockCount' '' ./internal/maintenance/repair -run ProvisionalSeal
check_mutation 'stale files of a provisional seal' internal/maintenance/repair/sweep.go \
  '.Union(row.UntrustedSlots())' '' ./internal/maintenance/repair -run ProvisionalSeal
check_mutation 'verification before a stale file is deleted' internal/maintenance/repair/sweep.go \
  'state.Extents[shard.ExtentID] != nil' 'false' ./internal/maintenance/repair -run StaleFileIs
check_mutation 'rebuilds beside a lost stripe' internal/maintenance/repair/task.go \
  'if response.HasLostStripe {' 'if false {' ./internal/maintenance/repair -run LostStripeDoesNotDelay
check_mutation 'first search for an unrecoverable extent' internal/maintenance/gc/unrecoverable.go \
  'min(s.searchCounts[extent]-1, maxSearchPauseFactor)' 'maxSearchPauseFactor' ./test/objects -run SearchedWithoutPause
