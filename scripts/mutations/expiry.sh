check_mutation 'confirmed time of an expiry' internal/maintenance/expiry/schedule.go \
  'job(ctx, confirmedTime)' 'job(ctx, now)' ./internal/maintenance/expiry -run BriefJump
check_mutation 'suspension keeps abandoned uploads' internal/maintenance/deletion_guard.go \
  'err == nil && clusterMap' 'false && clusterMap' ./test/objects -run AbandonedUploadIsKept
check_mutation 'precedence of an abort rule' internal/maintenance/expiry/expiry.go \
  'strings.HasPrefix(key, prefix)' 'strings.HasPrefix(prefix, key)' ./test/objects -run AbortRuleOverrides
