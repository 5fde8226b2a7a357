check_mutation 'serialization of guarded changes' internal/admin/topology.go \
  'change.Header = current.Header.CloneVT()' '' ./test/correctness -run ConcurrentSiteMaintenances
check_mutation 'withdrawal of a certificate at a removal' internal/admin/topology.go \
  'cluster.WithdrawCertificate(node, cluster.GetLastCertificateID(node))' '' ./test/membership -run RemovalWithdraws
