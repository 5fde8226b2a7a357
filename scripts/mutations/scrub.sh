check_mutation 'no trim of a provisional seal by the scrubber' internal/maintenance/scrub/inventory.go \
  'if row.HasProvisionalSeal {' 'if false {' ./internal/maintenance/scrub -run ProvisionalSeal
check_mutation 'scrub of provisional seals' internal/control/state/query.go \
  'header.ScrubRequestedMs), openIndex: 0}' 'header.ScrubRequestedMs)}' ./test/correctness -run RequestedScrubRepairsExtent
check_mutation 'scrub of every online drive' internal/maintenance/scrub/verification.go \
  ' && result.unresponsive.IsEmpty()' '' ./internal/maintenance/scrub -run UnresponsiveOnlineDrive
