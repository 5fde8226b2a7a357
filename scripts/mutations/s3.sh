check_mutation 'version condition of a copy onto itself' internal/s3/copy.go \
  'object.Conditions{IfCurrent: source}' 'object.Conditions{}' ./test/correctness -run SelfCop
check_mutation 'version condition of If-Unmodified-Since' internal/s3/conditions.go \
  'object.Conditions{IfCurrent: current}' 'object.Conditions{IfMatch: current.ETag}' ./test/correctness -run IfUnmodifiedSince
check_mutation 'S3 header rules' internal/s3/access.go \
  'r.checkHeaders(header)' 'error(nil)' ./test/s3 -run HonoredOrRefused
check_mutation 'S3 parameter rules' internal/s3/access.go \
  'r.checkParameters()' 'error(nil)' ./test/s3 -run HonoredOrRefused
check_mutation 'aws-chunked framing check' internal/s3/payload.go \
  'p.chunked == nil && r.declaresChunkFraming()' 'false' ./test/s3 -run Framing
check_mutation 'configuration applied before it is reported' internal/s3/versioning.go \
  'return r.store.ApplyConfiguration(r.ctx, r.bucket)' 'return nil' ./test/correctness -run ReportedVersioning
check_mutation 'scoped keys delete no version' internal/s3/delete_object.go \
  'allowsPrefix(r.accessKey, r.bucketName, address.Key, permissionVersions):' 'true:' ./test/s3 -run ScopedKeyDestroysNoVersion
check_mutation 'refusal of an empty version ID' internal/s3/versioning.go \
  'if isPresent &&' 'if versionID != "" &&' ./test/s3 -run EmptyVersionID
check_mutation 'refusal of an empty And' internal/s3/lifecycle_rules.go \
  'len(conjunction.Children) < 2' 'false' ./test/s3 -run ConjunctionNeeds
check_mutation 'tags of a self-copy' internal/s3/copy.go \
  ' && !r.replacesTags()' '' ./test/correctness -run SelfCopyThatReplacesTags
