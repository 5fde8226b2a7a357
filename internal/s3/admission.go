package s3

import "github.com/tristore/tristore/internal/flow"

// identifyClient returns the share of overloaded resources that the request draws on.
func (r *request) identifyClient() flow.Client {
	return flow.HashClient([]byte(r.authorization.AccessKeyID))
}

// admitToCPU returns a flow.Refusal if the gateway's processors cannot take the request. Reads have a
// share of their own, so they continue beside any number of uploads. POST forms, whose access key is
// not known yet, have one share together.
func (r *request) admitToCPU() error {
	client := r.identifyClient()
	if isReadMethod(r.http.Method) {
		client = client.Next()
	}
	return r.cpu.StartRequest(r.startTime, client, r.http.ContentLength)
}
