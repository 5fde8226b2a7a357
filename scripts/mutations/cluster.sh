check_mutation 'untrusted slots of a provisional seal' internal/cluster/clusterpb/slots.go \
  'if x.HasProvisionalSeal {' 'if false {' ./internal/extent -run ProvisionalSeal
check_mutation 'untrusted slots in the final seal' internal/cluster/seal.go \
  's.MissingSlots.Union(untrusted)' 's.MissingSlots' ./internal/control/state -run ProvisionalSeal
check_mutation 'copy of a provisional seal' internal/cluster/seal.go \
  'row.CopiedMoveId = 0' '' ./internal/control/state -run ProvisionalSeal
check_mutation 'awaited slots of a provisional seal' internal/cluster/redundancy.go \
  'if class.HasProvisionalSeal {' 'if false {' ./internal/control/schedule -run ProvisionalSeal
check_mutation 'support of a cluster version by every node' internal/cluster/version.go \
  'slices.Min(' 'slices.Max(' ./test/membership -run DownNodeHolds
check_mutation 'fence of the old control group' internal/cluster/recovery.go \
  'IsSeparatedByRecovery(reported, known)' 'false' ./test/correctness -run OldStoresThatReturn
