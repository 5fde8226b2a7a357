check_mutation 'rank in the verdict of a seal' internal/extent/seal/survey.go \
  'case geometry.IsDecodable(e.valid):' 'case e.valid.Count() >= geometry.DataShards():' ./internal/extent -run RecoverySeal
check_mutation 'wait of a seal for a site' internal/extent/seal/survey.go \
  'case geometry.IsDecodable(e.valid.Union(e.unreachable)):' 'case geometry.IsDecodable(e.valid.Union(e.unreachable)) && !e.valid.IsEmpty():' ./internal/extent -run RecoverySeal
check_mutation 'wait of a seal before it drops a stripe' internal/extent/seal/survey.go \
  ' || evidence.hasVerdict(geometries, verdictDrop)' '' ./internal/extent/seal
check_mutation 'wait of a seal for former drives' internal/extent/seal/survey.go \
  '.Union(reader.findFormerHolders(block))' '' ./internal/extent/seal
check_mutation 'undecodable stripes in a provisional seal' internal/extent/seal/survey.go \
  ' && !stripe.mayBeDurable:' ':' ./internal/extent -run ProvisionalSeal
check_mutation 'no trim after a provisional seal' internal/extent/seal/sealer.go \
  'if seal.IsProvisional { // Absent' 'if false { // Absent' ./internal/extent -run ProvisionalSeal
check_mutation 'quarantine of empty extents' internal/extent/seal/sealer.go \
  'if row.BlockCount == 0 { // A trim' 'if false { // A trim' ./internal/extent/... -run FullDrivesRefuse
check_mutation 'fences on damaged slots' internal/extent/seal/sealer.go \
  'if group.GetGeneration() != a.row.GroupGeneration {' 'if true {' ./test/correctness -run SealEndsAfterRebuiltDamage
check_mutation 'survey after a provisional seal' internal/extent/seal/survey.go \
  'int(block - s.prefix.BlockCount)' 'int(block)' ./internal/extent -run BeforeGapInShard
