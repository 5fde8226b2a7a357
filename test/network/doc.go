// Package network tests a multi-process cluster on real TCP, whose packets Linux shapes and drops. Its tests need
// the build tag namespaces, root, ip, tc and nsenter. No packet leaves the namespaces of a test.
package network
