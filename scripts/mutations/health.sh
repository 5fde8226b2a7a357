check_mutation 'store identity of a counted voter' internal/health/survey.go \
  '.GetStoreId() == member.StoreId' ' != nil' ./internal/health
check_mutation 'readiness of a counted voter' internal/health/survey.go \
  'set.countedMembers &^= 1 << index' '_ = index' ./internal/health
check_mutation 'coverage of the key space' internal/health/survey.go \
  'if boundaryDigest == new(Span).ComputeBoundaryDigest() {' 'if true {' ./test/correctness -run TestCellWithout
check_mutation 'former drives in the removal guard' internal/health/guards.go \
  'missing.Intersect(selectFormerSlots(group, isSelected))' 'missing.Subtract(missing)' ./internal/health
check_mutation 'quorums in the removal guard' internal/health/guards.go \
  's.listQuorumLossRisks(surveyed, targets)...' 's.listQuorumLossRisks(surveyed, Targets{})...' ./test/correctness -run TestRemovalGuard
check_mutation 'worst stripe of an open extent' internal/health/margin.go \
  'computeWorstStripeMargin(geometry, available),' 'geometry.Margin(available),' ./internal/health
check_mutation 'shared devices in a margin' internal/health/margin.go \
  'if slots.Count() > 1 {' 'if false {' ./internal/health
check_mutation 'maintenance as an approved stop' internal/health/guards.go \
  ' || s.isInMaintenance(node) {' ' {' ./internal/health
check_mutation 'unreachable nodes in a guard' internal/health/snapshot.go \
  's.Unreachable[node.Id] || ' '' ./internal/health
check_mutation 'quorums for set-aside stores' internal/health/erasure.go \
  'voterCount < quorumSize' 'voterCount < 1' ./internal/health -run VerifiedQuorums
check_mutation 'finding for overdue work' internal/health/findings.go \
  's.addOverdueFindings(&findings)' '' ./test/correctness -run ScrubBehindAPartialPartition
check_mutation 'start of a shortened bound' internal/cluster/work.go \
  'next.WorkBoundShortenedMs[work] = nowMs' '_ = nowMs' ./internal/control/overdue
