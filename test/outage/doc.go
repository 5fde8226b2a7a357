// Package outage measures the latency of each second while a site or a machine fails and returns, in virtual time.
//
// The cluster has the storage and index machines of docs/scaling.md and a fifth of its gateways and load.
// The links of storage machines have a fifth of their bandwidth, so their utilization is the same.
// Computation, TLS and TCP's congestion control take no time.
//
//	go test ./test/outage -v -fault site
//
// It also runs the scenario of "measure starved", on links that the stalls occupy too.
//
//	go test ./test/outage -v -run Starved -starved-seconds 60
package outage
