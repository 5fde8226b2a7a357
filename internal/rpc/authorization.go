package rpc

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/release"
)

// Callers is the set of peers that may call a method. The admin certificate may call every method.
type Callers uint8

// The sets of callers. A union admits a peer that is in any of its sets.
const (
	GatewayNodes Callers = 1 << iota
	IndexNodes
	StorageNodes
	ControlNodes
	// AnyNode is every node that is not removed, including one that has yet to register.
	AnyNode
	// AnyCertificate includes withdrawn certificates. It is for the calls in which a node learns of that.
	AnyCertificate
	// AdminOnly admits no node.
	AdminOnly Callers = 0
)

// roleNames are those of the cluster file, in the order of the bits of Callers.
var roleNames = [...]string{"gateway", "index", "storage", "control"}

// ParseRoles returns the union of the named roles. It ignores the roles of later releases.
func ParseRoles(names []string) (callers Callers) {
	for bit, name := range roleNames {
		if slices.Contains(names, name) {
			callers |= 1 << bit
		}
	}
	return callers
}

// ListRoles returns the names of the roles in c.
func (c Callers) ListRoles() (names []string) {
	for bit, name := range roleNames {
		if c&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (c Callers) String() string {
	if c == AdminOnly {
		return "the admin certificate"
	}
	return "the " + strings.Join(c.ListRoles(), " or ") + " role"
}

// Identity is what a handshake establishes about a peer.
type Identity struct {
	NodeID   uint32
	Versions release.Range
	// Certificate is zero on a simulated network without credentials.
	Certificate pki.Certificate
}

// IdentityFromContext returns the caller, given the context of a handler.
func IdentityFromContext(ctx context.Context) Identity { return getConnection(ctx).peer }

// PeerFromContext returns the node ID of the caller, given the context of a handler.
func PeerFromContext(ctx context.Context) uint32 { return getConnection(ctx).peer.NodeID }

// Authorize returns nil if the caller of a handler is one of callers. It serves methods whose requests
// differ in the rights that they need.
func Authorize(ctx context.Context, callers Callers) error {
	connection := getConnection(ctx)
	return connection.transport.authorize(connection.peer, callers)
}

func getConnection(ctx context.Context) *inboundConnection {
	return ctx.Value(connectionKey{}).(*inboundConnection)
}

func (t *Transport) authorize(peer Identity, callers Callers) error {
	if t.config.Authorize == nil || callers&AnyCertificate != 0 {
		return nil
	}
	return t.config.Authorize(peer, callers)
}

// LocalIdentity returns the local node as its peers see it.
func (t *Transport) LocalIdentity() Identity {
	identity := Identity{NodeID: t.config.NodeID, Versions: t.config.Versions}
	if t.config.Credentials != nil {
		identity.Certificate = t.config.Credentials.DescribeCertificate()
	}
	return identity
}

// checkDestination returns an error if nothing may be sent to peer. The error has no code, which the
// caller would take for the peer's decision about the local node.
func (t *Transport) checkDestination(peer Identity) error {
	if err := t.authorize(peer, AnyNode); err != nil {
		return errors.New(err.Error())
	}
	return nil
}
