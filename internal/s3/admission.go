package s3

import "github.com/tristore/tristore/internal/flow"

// identifyClient returns the share of overloaded resources that the request draws on. Until their
// fields are read, POST forms have one share together.
func (r *request) identifyClient() flow.Client {
	return flow.HashClient([]byte(r.authorization.AccessKeyID))
}

func (r *request) selectCPULimiter() *flow.CPULimiter {
	if isReadMethod(r.http.Method) {
		return r.readCPU
	}
	return r.writeCPU
}
