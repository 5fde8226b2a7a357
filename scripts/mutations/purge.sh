check_mutation 'suspension keeps set-aside stores' internal/maintenance/purge/purge.go \
  'groupIDs[0], nil); err != nil' 'groupIDs[0], nil); err != nil && false' ./test/objects -run SetAsideStore
check_mutation 'map version of a file sweep' internal/health/erasure.go \
  'mapVersion < l.groupVersion' 'false' ./internal/health -run SweepBeforeAGroupChange
check_mutation 'record of a completed erasure' internal/admin/erasure.go \
  'header.ErasedBeforeMs = erasedBeforeMs' '' ./test/objects -run CompletedErasureStaysComplete
check_mutation 'write after the deletion of its extent' internal/drive/handlers.go \
  'if call.IsExtentDeleted {' 'if false {' ./test/objects -run DelayedRebuild
