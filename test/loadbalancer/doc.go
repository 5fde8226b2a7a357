// Package loadbalancer tests a cluster of real processes behind deploy/haproxy.cfg. It needs haproxy in PATH:
//
//	go test -tags haproxy ./test/loadbalancer
package loadbalancer
