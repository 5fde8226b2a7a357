check_mutation 'parity of a repacked extent' internal/extent/packer/verify.go \
  '!e.geometry.IsCodeWord(folds, e.geometry.Slots())' 'false' ./test/objects -run DamagedOutput
check_mutation 'every slot of a repacked extent' internal/extent/packer/packer.go \
  ' || !row.MissingSlots().IsEmpty()' '' ./test/objects -run OutputThatLacks
check_mutation 'epoch of a relocation' internal/extent/packer/packer.go \
  'return e.row.Epoch, nil' 'return clusterMap.Header.Epoch, nil' ./test/objects -run RepackerPaused
check_mutation 'cluster version of the mirrored 9+15' internal/cluster/redundancy.go \
  'm.Supports(release.ExtraMirroredParity)' 'm.Supports(release.Baseline)' ./internal/extent -run OutageCodeHasFewer
check_mutation 'stall risk of a group' internal/extent/geometry.go \
  ' + computeStallRisk(geometry, available, health.SlowNodes)' '' ./internal/extent -run 'SlowNodes'
check_mutation 'comparison of a node with its site' internal/peerhealth/node.go \
  'limits[site] += 2 *' 'limits[site] += 0 *' ./internal/peerhealth -run DelaysOfAllNodes
check_mutation 'no slow node in a congested site' internal/peerhealth/view.go \
  'site.computeHeadroom() > 0' 'true' ./internal/peerhealth -run NoNodeIsSlow
check_mutation 'durability rule before the margin timeout' internal/extent/writer/margin.go \
  '!e.geometry.IsDurable(s.synced) || ' '' ./internal/extent -run DurableStripeWaits
