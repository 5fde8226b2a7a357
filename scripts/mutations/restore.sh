check_mutation 'report of a gap in the log' internal/metadatarecovery/restore/links.go \
  'if link.Previous.IsAfter(reached.position) ' 'if false ' ./internal/metadatarecovery/restore
check_mutation 'no recovery of a possible quorum' internal/metadatarecovery/restore/loss.go \
  'return !c.isGone(declared, nodeID) && ' 'return false && !c.isGone(declared, nodeID) && ' ./test/correctness -run RecoveryLeavesGroups
check_mutation 'epoch floor of a recovered range' internal/metadatarecovery/restore/service.go \
  'batch, r.request.EpochFloor' 'batch, 0' ./test/correctness -run RecoveryFences
check_mutation 'inventory of a restoring store' internal/metadatarecovery/restore/service.go \
  'inventory.CheckGroups(r.request.PlacementGroups)' 'nil' ./test/correctness -run RestoringStoreCannotList
check_mutation 'end of the log of control at a gap' internal/metadatarecovery/restore/service.go \
  'h.endAtFirstGap()' '' ./test/correctness -run GapInTheLogOfControl
