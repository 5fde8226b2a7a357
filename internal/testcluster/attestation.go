package testcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/admin"
	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
)

var attestCommandPattern = regexp.MustCompile(`tristore admin attest (.+) --confirm$`)

// Attest runs 'tristore admin attest' for running nodes, once their stores are open.
func (c *Cluster) Attest(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		member := c.Config.Nodes[index]
		c.WaitUntil(func() error {
			if node := c.Node(index); member.HasRole(config.RoleControl) && node.ControlServer() == nil || member.HasRole(config.RoleIndex) && node.IndexServer() == nil {
				return fmt.Errorf("a store of %s is not open", member.Name)
			}
			return nil
		})
		if err := c.TryAttest(index); err != nil {
			c.t.Fatalf("attest %s: %v", member.Name, err)
		}
	}
}

// TryAttest sends one node the request of 'tristore admin attest'.
func (c *Cluster) TryAttest(index int) error {
	transport := rpc.New(rpc.Config{
		NodeID:  pki.AdminNodeID,
		Resolve: func(uint32) (string, bool) { return c.Config.Nodes[index].Address, true },
		Dial:    func(ctx context.Context, address string) (net.Conn, error) { return c.Dial(ctx, "", address) },
	})
	defer transport.Close()
	_, err := admin.Attest(c.t.Context(), transport, c.Config.Nodes[index].ID(), false)
	return err
}

// FindAttestation returns the nodes of the attest command in the result of adminapi.GetStatus, or nil if it has none.
func (c *Cluster) FindAttestation(status adminapi.Status, err error) (indexes []int) {
	var remedy string
	if errors.Is(err, adminapi.ErrNoQuorum) {
		remedy = err.Error()
	}
	for _, finding := range status.Findings {
		if finding.ID == "EVIDENCE_MISSING" {
			remedy = finding.Remedy
		}
	}
	if match := attestCommandPattern.FindStringSubmatch(remedy); match != nil {
		for index, member := range c.Config.Nodes {
			if slices.Contains(strings.Fields(match[1]), member.Name) {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// FollowAttestationRemedy waits until health names an attest command, runs it once, and returns its nodes.
func (c *Cluster) FollowAttestationRemedy() (indexes []int) {
	c.t.Helper()
	controlIndexes := slices.DeleteFunc(c.ListNodes(), func(index int) bool {
		return c.Node(index) == nil || !c.Config.Nodes[index].HasRole(config.RoleControl)
	})
	c.WaitUntil(func() error {
		status, err := adminapi.GetStatus.Call(c.t.Context(), c.NewAdminClient(controlIndexes...), adminapi.Empty{})
		if indexes = c.FindAttestation(status, err); indexes == nil {
			return fmt.Errorf("health names no attest command: findings %+v, error %v", status.Findings, err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	c.Attest(indexes...)
	return indexes
}
