// Package membership tests, on whole clusters with certificates, which nodes and binaries a cluster
// admits and what each may do.
package membership
