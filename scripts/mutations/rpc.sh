check_mutation 'version range of the handshake' internal/rpc/stream.go \
  'if !local.Overlaps(peer.Versions) {' 'if false {' ./internal/rpc
check_mutation 'callers of a method' internal/rpc/method.go \
  't.authorize(connection.peer, m.callers)' 't.authorize(connection.peer, AnyCertificate)' ./test/membership -run RightsOfItsRoles
check_mutation 'requests to a removed node' internal/rpc/authorization.go \
  't.authorize(peer, AnyNode)' 't.authorize(peer, AnyCertificate)' ./test/membership -run RemovalWithdraws
check_mutation 'link scheduling of large uploads' internal/extent/writer/stripe.go \
  'if e.stream.isBulk {' 'if false {' ./test/objects -run LargeUploadsSaturate
check_mutation 'link scheduling of large downloads' internal/extent/reader/admission.go \
  '!flow.IsLargeTransfer(ctx)' '(true || flow.IsLargeTransfer(ctx))' ./internal/extent -run LargeDownloadsFill
check_mutation 'memory quota of large objects' internal/flow/memory.go \
  'sizes.Small/2' 'sizes.Small' ./test/objects -run LargeUploadsSaturate
check_mutation 'guaranteed share of large objects' internal/rpc/scheduler.go \
  'q.creditBytes <= 0 ||' 'true ||' ./internal/rpc -run LateLargeTransfers
check_mutation 'expiry of link grants' internal/rpc/scheduler.go \
  '2*q.averageLatency + limits.targetDelay' 'time.Hour' ./internal/rpc -run UnansweredTransferLeaves
check_mutation 'link scheduling of repair' internal/drive/client.go \
  'if shard.NodeID == c.transport.NodeID() && class' 'if class' ./internal/maintenance/repair -run RebuildWaitsForEarlierTransfers
check_mutation 'link scheduling of repacking' internal/drive/client.go \
  'if shard.NodeID == c.transport.NodeID() && class' 'if class' ./internal/extent -run RepackingDoesNotDelayReads
check_mutation 'failover of large records in a small stripe' internal/extent/writer/stream.go \
  'origin := range s.writer.listStreams()' 'origin := range []*stream{s}' ./internal/extent -run OfAFailedSmallStripe
