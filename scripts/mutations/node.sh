check_mutation 'directory lock' internal/node/directory_locks.go \
  'unix.LOCK_EX' 'unix.LOCK_SH' ./internal/node -run SecondProcess
check_mutation 'S3 on a removed node' internal/node/roles.go \
  'CheckAuthority: n.Control.Refusal,' '' ./test/membership -run RemovalWithdraws
