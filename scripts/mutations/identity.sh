check_mutation 'mount point of an index directory' internal/identity/index_directory.go \
  'len(r.findMountPoint()) < len(expected)' 'false' ./test/correctness -run UnmountedIndexDirectory
check_mutation 'cluster ID of an index directory' internal/identity/index_directory.go \
  'found.clusterID != current.clusterID:' 'false:' ./test/correctness -run SeveralForeign
check_mutation 'data drives as evidence of a cluster' internal/identity/drives.go \
  'clusterID != 0 {' 'false {' ./test/correctness -run 'CreateNoCluster|SpreadNoMap'
check_mutation 'survey before the creation of a cluster' internal/identity/creation.go \
  'response.GetHasJoined()' 'false' ./internal/control/server -run RecreatedControlGroup
