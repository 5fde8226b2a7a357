package replicas

import (
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

// In a cluster with dedicated metadata nodes, those have the indexes 0 to 8, the storage nodes 9 to 17, and the gateways 18 to 20.
const (
	firstStorageIndex = 9
	firstGatewayIndex = 18
	// publicationDelay suffices for a store to send its counter to each of its nine asynchronous witnesses.
	publicationDelay = 10 * time.Second
)

type dedicatedCluster struct {
	*fixture.Fixture
	metadata, storage, gateways []int
}

func runWithDedicatedNodes(t *testing.T, test func(t *testing.T, c dedicatedCluster)) {
	runWithDedicatedEnvironment(t, nil, test)
}

func runWithDedicatedEnvironment(t *testing.T, modifyEnvironment func(int, *node.Environment), test func(t *testing.T, c dedicatedCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		metadata, storage := []config.Role{config.RoleIndex, config.RoleControl}, []config.Role{config.RoleStorage}
		options := fixture.MakeOptionsWithRoles(metadata, metadata, metadata, storage, storage, storage, fixture.GatewayRole)
		options.ModifyEnvironment = modifyEnvironment
		f := fixture.New(t, options)
		nodes := f.ListNodes()
		c := dedicatedCluster{f, nodes[:firstStorageIndex:firstStorageIndex], nodes[firstStorageIndex:firstGatewayIndex:firstGatewayIndex], nodes[firstGatewayIndex:]}
		c.PutObjects(firstGatewayIndex, "before", 1)
		time.Sleep(publicationDelay)
		test(t, c)
	})
}

func (c dedicatedCluster) restoreDisks(copies map[int]testcluster.Disks) {
	for nodeIndex, disks := range copies {
		c.ReplaceDisks(nodeIndex, disks)
	}
}

// requireRefusal requires that a key which the running stores lack gets an error, and not NoSuchKey.
func (c dedicatedCluster) requireRefusal(gatewayIndex int, key string) {
	c.T.Helper()
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if result := c.ReadObjects(gatewayIndex, []string{key}); result.ErrorCount == 0 {
			c.T.Fatalf("reading key %s from the restored stores gave %+v, expected an error", key, result)
		}
	}
}

func (c dedicatedCluster) waitUntilReadable(keys []string) {
	c.WaitUntilReady()
	c.RequireKeys(firstGatewayIndex, keys, nil)
}

func TestRestoredMetadataNodesWithoutDrivesDenyNoObject(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(c dedicatedCluster){
		"other nodes keep running": func(c dedicatedCluster) { c.Start(c.metadata...) },
		"all nodes restart":        func(c dedicatedCluster) { c.Crash(c.ListNodes()...); c.Start(c.ListNodes()...) },
		"other nodes start later": func(c dedicatedCluster) {
			c.Crash(c.ListNodes()...)
			c.Start(c.metadata...)
			time.Sleep(20 * time.Second)
			c.Start(c.ListNodes()...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDedicatedNodes(t, func(t *testing.T, c dedicatedCluster) {
				copies := c.CopyNodeDisks(c.metadata...)
				keys := c.PutObjects(firstGatewayIndex, "after", 1)
				time.Sleep(publicationDelay)
				c.Crash(c.metadata...)
				c.restoreDisks(copies)
				restart(c)
				c.requireRefusal(firstGatewayIndex, keys[0])
				if status, err := fixture.CallAdmin(c.Fixture, firstGatewayIndex, adminapi.GetStatus, adminapi.Empty{}); err == nil && !strings.Contains(fmt.Sprint(status.Findings), "older than other nodes") {
					t.Errorf("health is %s with the findings %+v, expected one that names the restore", status.Health, status.Findings)
				}
				if err := c.TryAttest(0); err == nil || !strings.Contains(err.Error(), "rolled back") {
					t.Fatalf("the attestation of a restored node gave error %v, expected that its stores are rolled back", err)
				}
			})
		})
	}
}

// Every other machine is restored, from copies that directly precede the write. The gateways of two sites get their
// results from followers.
func TestGatewayAloneRevealsARestoreOfItsLastWrite(t *testing.T) {
	t.Parallel()
	for site, name := range []string{"site 0", "site 1", "site 2"} {
		t.Run(name, func(t *testing.T) {
			runWithDedicatedNodes(t, func(_ *testing.T, c dedicatedCluster) {
				gatewayIndex := c.gateways[site]
				others := slices.DeleteFunc(c.ListNodes(), func(nodeIndex int) bool { return nodeIndex == gatewayIndex })
				c.PutObjects(gatewayIndex, "subscribed", 3)
				copies := c.CopyNodeDisks(others...)
				keys := c.PutObjects(gatewayIndex, "after", 1)
				c.Crash(others...)
				c.restoreDisks(copies)
				c.Start(others...)
				c.requireRefusal(gatewayIndex, keys[0])
			})
		})
	}
}

func TestGatewayRevealsARestoreOfItsLastChangeOfControl(t *testing.T) {
	runWithDedicatedNodes(t, func(t *testing.T, c dedicatedCluster) {
		copies := c.CopyNodeDisks(c.metadata...)
		if response := c.SendBucketRequest(firstGatewayIndex, http.MethodPut, "created", "", ""); response.Status != http.StatusOK {
			t.Fatalf("CreateBucket gave %+v", response)
		}
		c.Crash(slices.Concat(c.metadata, c.storage)...)
		c.restoreDisks(copies)
		c.Network.Partition(c.ListNodeIDs(c.gateways[1:]...), c.ListNodeIDs(c.metadata...))
		c.Start(c.ListNodes()...)
		time.Sleep(10 * time.Second)
		for _, nodeIndex := range c.metadata {
			if replicas := c.FindHost(nodeIndex, node.ControlStoreDirectory).ListReplicas(); replicas[0].LeaderNodeID != 0 {
				t.Fatalf("the restored control store of node %d has the leader %d", nodeIndex, replicas[0].LeaderNodeID)
			}
		}
	})
}

func TestRestoreFromBeforeASplitDeniesNoObject(t *testing.T) {
	runWithDedicatedNodes(t, func(_ *testing.T, c dedicatedCluster) {
		copies := c.CopyNodeDisks(c.metadata...)
		c.SplitAt("child")
		keys := c.PutObjects(firstGatewayIndex, "child", 1)
		c.Crash(c.metadata...)
		c.restoreDisks(copies)
		c.Start(c.metadata...)
		c.requireRefusal(firstGatewayIndex, keys[0])
	})
}

// No node that the restored stores reach can tell that from a power loss.
func TestGatewayThatReturnsAfterARestoreStopsTheGroups(t *testing.T) {
	runWithDedicatedNodes(t, func(t *testing.T, c dedicatedCluster) {
		others := slices.DeleteFunc(c.ListNodes(), func(nodeIndex int) bool { return nodeIndex == firstGatewayIndex })
		kept := c.PutObjects(firstGatewayIndex, "kept", 1)
		copies := c.CopyNodeDisks(others...)
		lost := c.PutObjects(firstGatewayIndex, "lost", 1)
		time.Sleep(2 * time.Second)
		c.Crash(others...)
		c.Network.Isolate(c.ListNodeIDs(firstGatewayIndex)...)
		c.restoreDisks(copies)
		c.Start(others...)
		time.Sleep(15 * time.Second)
		c.RequireKeys(c.gateways[1], kept, lost)

		c.Network.Heal()
		time.Sleep(5 * time.Second)
		c.requireRefusal(c.gateways[1], lost[0])
		c.AcceptDataLoss(c.metadata...)
		c.waitUntilReadable(kept)
	})
}

// The witnesses of one site have missed the acceptance, and are the only ones with the counters of the lost run.
func TestAcceptedLossStopsNoLaterRestart(t *testing.T) {
	runWithDedicatedNodes(t, func(_ *testing.T, c dedicatedCluster) {
		keys := c.PutObjects(firstGatewayIndex, "kept", 1)
		copies := c.CopyNodeDisks(c.metadata...)
		absent := []int{c.storage[2], c.storage[5], c.storage[8], c.gateways[2]}
		present := slices.DeleteFunc(c.ListNodes(), func(nodeIndex int) bool { return slices.Contains(absent, nodeIndex) })
		c.Crash(c.metadata...)
		c.Start(c.metadata...)
		time.Sleep(publicationDelay + 5*time.Second)
		c.Crash(c.ListNodes()...)
		c.EraseWitnessFiles(present...)
		c.restoreDisks(copies)
		c.Start(present...)
		time.Sleep(5 * time.Second)
		c.AcceptDataLoss(c.metadata...)
		c.waitUntilReadable(keys)

		c.Start(absent...)
		time.Sleep(2 * publicationDelay)
		c.Crash(c.ListNodes()...)
		c.Start(c.ListNodes()...)
		c.waitUntilReadable(keys)
	})
}

func TestPowerLossOfDedicatedNodesNeedsNoOperator(t *testing.T) {
	runWithDedicatedNodes(t, func(_ *testing.T, c dedicatedCluster) {
		var keys []string
		for name, missing := range map[string][]int{
			"none":                     nil,
			"a voter and a gateway":    {c.metadata[1], c.gateways[2]},
			"a site's storage, a node": {c.storage[2], c.storage[5], c.storage[8], c.storage[0]},
		} {
			keys = append(keys, c.PutObjects(firstGatewayIndex, name, 1)...)
			c.Crash(c.ListNodes()...)
			c.Start(slices.DeleteFunc(c.ListNodes(), func(nodeIndex int) bool { return slices.Contains(missing, nodeIndex) })...)
			time.Sleep(10 * time.Second)
			if c.Node(firstGatewayIndex).Control.HeartbeatError() != nil {
				c.T.Fatalf("control has no leader after a power loss with the missing nodes %v", missing)
			}
			c.Start(missing...)
			c.waitUntilReadable(keys)
			time.Sleep(5 * time.Second)
		}
	})
}

// The copies acknowledge nothing, so no node may remember their runs.
func TestOriginalDirectoriesServeAfterARefusedRestore(t *testing.T) {
	runWithDedicatedNodes(t, func(_ *testing.T, c dedicatedCluster) {
		copies := c.CopyNodeDisks(c.metadata...)
		keys := c.PutObjects(firstGatewayIndex, "after", 1)
		time.Sleep(publicationDelay) // Copies of control that lack no witnessed sync would serve.
		c.Crash(c.metadata...)
		originals := c.CopyNodeDisks(c.metadata...)
		c.restoreDisks(copies)
		c.Start(c.metadata...)
		c.requireRefusal(firstGatewayIndex, keys[0])
		c.Crash(c.metadata...)
		c.restoreDisks(originals)
		c.Start(c.metadata...)
		time.Sleep(15 * time.Second)
		c.RequireKeys(firstGatewayIndex, keys, nil)
	})
}

// The copies hold the first acceptance. In the end, the witnesses have only a run that follows the second.
func TestRestoreFromBetweenTwoAcceptedLossesIsDetected(t *testing.T) {
	runWithDedicatedNodes(t, func(_ *testing.T, c dedicatedCluster) {
		restoreAndRestart := func(copies map[int]testcluster.Disks) {
			c.Crash(c.ListNodes()...)
			c.restoreDisks(copies)
			c.Start(c.ListNodes()...)
			time.Sleep(5 * time.Second)
		}
		var copies map[int]testcluster.Disks
		for range 2 {
			copies = c.CopyNodeDisks(c.metadata...)
			acceptedCopies := c.CopyNodeDisks(c.metadata...)
			time.Sleep(publicationDelay)
			restoreAndRestart(acceptedCopies)
			c.AcceptDataLoss(c.metadata...)
			c.WaitUntilReady()
		}
		c.Crash(c.ListNodes()...)
		c.EraseWitnessFiles(c.storage...) // Publications would overwrite those of all drives within minutes.
		restoreAndRestart(nil)
		time.Sleep(publicationDelay)
		restoreAndRestart(copies)
		c.requireRolledBackStores()
	})
}

// setDrivesMounted hides or shows all files of the drives of nodeIndexes.
func (c dedicatedCluster) setDrivesMounted(isMounted bool, nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		for _, drive := range c.Disks(nodeIndex).Drives {
			drive.InjectErrors(func(drivefs.Operation, string) error {
				if isMounted {
					return nil
				}
				return fs.ErrNotExist
			})
		}
	}
}

func (c dedicatedCluster) requireRolledBackStores() {
	c.T.Helper()
	for _, directory := range []string{node.ControlStoreDirectory, node.IndexStoreDirectory} {
		if !c.FindHost(c.metadata[0], directory).IsRolledBack() {
			c.T.Fatalf("the restored %s store is not rolled back, although its witnesses have later counters", directory)
		}
	}
}

func TestWitnessesWithoutTheirDrivesProveNoStore(t *testing.T) {
	runWithDedicatedNodes(t, func(_ *testing.T, c dedicatedCluster) {
		copies := c.CopyNodeDisks(c.metadata...)
		keys := c.PutObjects(firstGatewayIndex, "after", 1)
		time.Sleep(publicationDelay)
		restartWithLateDrives := func(copies map[int]testcluster.Disks) {
			c.Crash(c.ListNodes()...)
			c.restoreDisks(copies)
			c.setDrivesMounted(false, c.storage...)
			c.Start(c.ListNodes()...)
			time.Sleep(8 * time.Second)
			c.setDrivesMounted(true, c.storage...)
			time.Sleep(publicationDelay)
		}
		restartWithLateDrives(nil)
		c.waitUntilReadable(keys)
		restartWithLateDrives(copies)
		c.requireRefusal(firstGatewayIndex, keys[0])
		c.requireRolledBackStores()
	})
}

// Added drives look the same, because they are formatted only once control runs.
func TestWitnessesWithOneOfTheirDrivesNeedNoOperator(t *testing.T) {
	runWithDedicatedNodes(t, func(_ *testing.T, c dedicatedCluster) {
		c.Crash(c.ListNodes()...)
		for _, nodeIndex := range c.storage {
			c.Disks(nodeIndex).Drives[0].Fail()
		}
		c.Start(c.ListNodes()...)
		time.Sleep(5 * time.Second)
		c.WaitUntil(c.Node(firstGatewayIndex).Control.HeartbeatError)
		if c.FindHost(c.metadata[0], node.IndexStoreDirectory).ListReplicas()[0].LeaderNodeID == 0 {
			c.T.Fatal("the index has no leader")
		}
	})
}

// The copies name no witness, and their map has a cluster version without any.
func TestRestoreFromBeforeAnUpgradeDeniesNoObject(t *testing.T) {
	var isUpgraded atomic.Bool
	setVersions := func(_ int, environment *node.Environment) {
		if !isUpgraded.Load() {
			environment.Versions = release.Range{Oldest: release.Baseline, Newest: release.AsyncWitnesses - 1}
		}
	}
	runWithDedicatedEnvironment(t, setVersions, func(_ *testing.T, c dedicatedCluster) {
		copies := c.CopyNodeDisks(c.metadata...)
		isUpgraded.Store(true)
		c.Crash(c.ListNodes()...)
		c.Start(c.ListNodes()...)
		c.WaitUntilReady()
		keys := c.PutObjects(firstGatewayIndex, "after", 1)
		time.Sleep(2 * publicationDelay)
		c.Crash(c.ListNodes()...)
		c.restoreDisks(copies)
		c.Start(c.metadata...)
		time.Sleep(20 * time.Second)
		c.setDrivesMounted(false, c.storage...)
		c.Start(c.ListNodes()...)
		c.requireRefusal(firstGatewayIndex, keys[0])
		c.setDrivesMounted(true, c.storage...)
		c.requireRefusal(firstGatewayIndex, keys[0])
		c.requireRolledBackStores()
	})
}
