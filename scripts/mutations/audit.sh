check_mutation 'stored progress of the audit' internal/maintenance/audit/schedule.go \
  'periodMs, fromMs, toMs)' 'periodMs, toMs-1000, toMs)' ./test/correctness -run AuditThatIsDue
