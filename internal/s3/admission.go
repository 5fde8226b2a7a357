package s3

import "github.com/tristore/tristore/internal/flow"

// identifyClient returns the share of overloaded resources that the request draws on. Until their
// fields are read, POST forms have one share together. So have anonymous reads, and the sessions of an issuer.
func (r *request) identifyClient() flow.Client {
	if r.accessKey == nil && isReadMethod(r.http.Method) {
		return flow.HashClient([]byte("anonymous"))
	}
	return flow.HashClient([]byte(r.accessKey.GetId()))
}

func (r *request) selectCPULimiter() *flow.CPULimiter {
	if isReadMethod(r.http.Method) {
		return r.readCPU
	}
	return r.writeCPU
}
