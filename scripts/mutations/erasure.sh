check_mutation 'the + 1 of the durability rule' internal/erasure/durability.go \
  '>= g.DataShards()+1' '>= g.DataShards()' ./internal/erasure ./internal/extent
check_mutation 'dependent shards of a triple' internal/erasure/rank.go \
  ' - g.countCompleteTriples(available) - g.DataShards()' ' - g.DataShards()' ./internal/erasure -run Surplus
check_mutation 'worst order of losses in a margin' internal/erasure/rank.go \
  'max(surplus+1-exposedCount, 0)' 'max(surplus+1, -exposedCount)' ./internal/erasure -run Margin
check_mutation 'independence of the triples' internal/erasure/interpolation.go \
  'firstPointExponent + slot/SiteCount +' 'firstPointExponent + slot/SiteCount%11 +' ./internal/erasure -run EveryAcknowledged
