check_mutation 'verification of a repacked extent' internal/maintenance/repack/rewriter.go \
  'r.checksums[index].Seed != source.ChecksumSeed || !r.checksums[index].Matches(data[:source.Length])' 'index < 0' ./internal/maintenance/repack
check_mutation 'suspension of repacking' internal/maintenance/repack/rewriter.go \
  ' && !clusterMap.AreDeletionsSuspended()' '' ./test/objects -run RepackingPauses
check_mutation 'plans from before an erasure request' internal/maintenance/repack/rewriter.go \
  'return plan.StartedMs <' 'return false && plan.StartedMs <' ./test/objects -run ErasureCoversRewrite
