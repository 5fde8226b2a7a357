package correctness

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// The command cannot tell whether the nine silent voters still serve a gateway that reaches no other node.
func TestRecoveryNamesAGatewayThatIsCutOffWithTheLostVoters(t *testing.T) {
	for name, isGatewaySilent := range map[string]bool{"silent": true, "without control": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixtureWithRoles(t, rolesWithoutIndex, rolesWithoutIndex, rolesWithoutIndex, gatewayRole, indexRole, indexRole, indexRole, indexRole, indexRole)
				const gatewayIndex = 9
				keys := f.putObjects(gatewayIndex, "photo", 2)
				time.Sleep(maxLostWrites)
				voters := f.listReplicaHolders(node.IndexStoreDirectory)
				isolated := append([]int{gatewayIndex}, voters...)
				others := f.ListNodeIDs(slices.DeleteFunc(f.ListNodes(), func(nodeIndex int) bool { return slices.Contains(isolated, nodeIndex) })...)
				f.Network.Partition(f.ListNodeIDs(isolated...), others)
				f.Kill(voters...)
				if isGatewaySilent {
					f.Network.Pause(f.ListNodeIDs(gatewayIndex)[0])
				}
				time.Sleep(40 * time.Second)
				client := f.NewRecoveryClient()
				defer client.Close()
				report, err := client.Recover(t.Context(), f.listNodeNames(voters...)...)
				if err == nil || !strings.Contains(err.Error(), "the gateways "+f.Config.Nodes[gatewayIndex].Name) || isGatewaySilent && report.Index != nil {
					t.Fatalf("the recovery gave %+v and error %v, expected a refusal that names the gateway", report.Index, err)
				}
				f.Network.Resume(f.ListNodeIDs(gatewayIndex)[0])
				f.Kill(gatewayIndex)
				_, err = client.Recover(t.Context(), f.listNodeNames(isolated...)...)
				requireNoError(t, err)
				f.requireKeys(0, keys, nil)
			})
		})
	}
}

// A node that kept its own lost registration in its map would not register again, and would miss later revocations.
func TestRunningGatewayForgetsALostRegistration(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, controlRole, controlRole, controlRole, rolesWithoutControl, rolesWithoutControl, rolesWithoutControl, gatewayRole)
		const runningIndex, addedIndex = 18, 19
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.ControlStoreDirectory)
		copies := f.copyNodeDisks(voters...)
		f.Kill(addedIndex)
		f.Config.Nodes[addedIndex].Name = "new-gateway"
		f.Start(addedIndex)
		isListed := func() bool {
			nodes := slices.Collect(maps.Values(f.Node(runningIndex).Control.Map().Nodes))
			return slices.ContainsFunc(nodes, func(member *clusterpb.Node) bool { return member.Name == "new-gateway" })
		}
		time.Sleep(maxLostWrites)
		if !isListed() {
			t.Fatal("the running gateway has not learned of the added one")
		}
		f.Kill(addedIndex)
		f.Crash(voters...)
		for nodeIndex, disks := range copies {
			f.ReplaceDisks(nodeIndex, disks)
		}
		f.Start(voters...)
		time.Sleep(maxLostWrites)
		f.acceptDataLoss(voters...)
		time.Sleep(maxLostWrites)
		if isListed() {
			t.Error("the map of the running gateway has a node whose registration was lost")
		}
	})
}

func TestAcceptedLossWithFiveVotersStopsNoReplica(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithRoles(t, rolesWithoutIndex, rolesWithoutIndex, rolesWithoutIndex, indexRole, indexRole, indexRole)
		keys := f.putObjects(0, "photo", 2)
		time.Sleep(maxLostWrites)
		voters := f.listReplicaHolders(node.IndexStoreDirectory)
		f.Kill(voters[5:]...)
		client := f.NewRecoveryClient()
		defer client.Close()
		if _, err := client.AcceptDataLoss(t.Context(), f.listNodeNames(voters[:5]...)); err == nil || !strings.Contains(err.Error(), "expected at least 6") {
			t.Fatalf("the command gave error %v, expected a refusal for lack of voters", err)
		}
		f.requireKeys(0, keys, nil)
	})
}

// Site 0 is restored from copies that are taken when site 2 fails, and both sites then serve. The intact site 1 has the
// higher term and wins an election, which contradicts the majority. The operator follows the runbook.
func TestAcceptedLossContinuesFromAContradictedMajority(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		kept := f.putObjects(0, "kept", 3)
		time.Sleep(5 * time.Second)
		f.Crash(f.ListSite(2)...)
		copies := f.copyNodeDisks(f.ListSite(0)...)
		time.Sleep(15 * time.Second)
		intact := f.ListSite(1)
		for round := range 12 {
			leaderIndex, status := f.findLeader(node.IndexStoreDirectory)
			f.findHost(leaderIndex, node.IndexStoreDirectory).TransferLeadership(status.Descriptor.GroupId, f.ListNodeIDs(intact[round%len(intact)])[0])
			time.Sleep(500 * time.Millisecond)
		}
		abandoned := f.putObjects(0, "abandoned", 3)
		f.crashAndRestore(copies)
		majority := slices.Concat(f.ListSite(0), f.ListSite(2))
		f.Start(majority...)
		f.waitUntilReadable(kept)
		kept = append(kept, f.putObjects(0, "later", 3)...)

		stopped := majority[4:]
		f.Kill(stopped...)
		time.Sleep(15 * time.Second)
		f.Start(intact...)
		f.WaitUntil(func() error {
			for _, nodeIndex := range majority[:4] {
				if statuses := f.findHost(nodeIndex, node.IndexStoreDirectory).ListReplicas(); !statuses[0].IsContradicted {
					return fmt.Errorf("the replica of node %d is not contradicted: %+v", nodeIndex, statuses[0])
				}
			}
			return nil
		})
		f.WipeIndexDisks(intact...)
		f.Start(slices.Concat(intact, stopped)...)
		time.Sleep(maxLostWrites)
		f.acceptDataLoss(majority...)
		f.requireKeys(0, kept, abandoned)
		f.releaseAndConverge()
		f.requireKeys(1, kept, abandoned)
	})
}
