check_mutation 'metadata version' internal/object/write.go \
  'row.MetadataVersionId = rand' '_ = rand' ./test/correctness -run SelfCop
