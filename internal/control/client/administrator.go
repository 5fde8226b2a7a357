package client

import (
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/identity"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
)

// ConnectAsAdministrator starts the client and the transport of a program that is no node. seeds are the nodes of the
// cluster file. transportConfig has the administrator's credentials, and lacks NodeID and Resolve. The caller
// closes the client, and then the transport.
func ConnectAsAdministrator(seeds []*clusterpb.Node, transportConfig rpc.Config) (*Client, *rpc.Transport, error) {
	client, err := New(Config{
		Node:     &clusterpb.Node{Id: pki.AdminNodeID, Name: pki.AdminName},
		Seeds:    seeds,
		Identity: identity.NewResolver(identity.Config{NodeID: pki.AdminNodeID}),
	})
	if err != nil {
		return nil, nil, err
	}
	transportConfig.NodeID = pki.AdminNodeID
	transportConfig.Resolve = client.ResolveAddress
	transport := rpc.New(transportConfig)
	client.Start(transport)
	return client, transport, nil
}
