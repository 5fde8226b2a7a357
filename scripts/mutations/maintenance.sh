check_mutation 'quarantine of stray and stale files' internal/maintenance/quarantine.go \
  'now.Sub(start) >= period' 'now.Sub(start) >= 0' ./internal/maintenance/repair ./test/correctness -run 'StaleFileIs|ItsStrayFiles'
check_mutation 'cluster time before maintenance' internal/maintenance/runner.go \
  '!r.Clock.IsTimeKnown()' 'false' ./internal/maintenance
