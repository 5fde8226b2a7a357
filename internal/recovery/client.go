package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const (
	surveyTimeout = 5 * time.Second
	pollInterval  = time.Second
	// nodeStartTimeout bounds the wait for nodes that may have just been started.
	nodeStartTimeout = 10 * time.Second
	// storeOpenTimeout bounds the wait for the stores of running nodes.
	storeOpenTimeout = time.Minute
	progressInterval = 10 * time.Second
)

// Client recovers metadata, and copies deleted objects back.
type Client struct {
	// ReplacementKey, if set, lets a recovery of control discard the access keys that it cannot decrypt, and is then
	// installed so that an administrator remains. The key of root-key.json is not, because it may have been revoked.
	ReplacementKey *clusterpb.AccessKey
	// MasterKey, which may be nil, decrypts the repacked copies that a recovery must compare with their ETag.
	MasterKey *encryption.MasterKey
	// TrustsSingleSurvivor lets a recovery copy the rows of a replica that nothing confirms. See ErrSingleSurvivor.
	TrustsSingleSurvivor bool
	// HistoryMs, if not zero, selects one of the histories of a ForkError. It has no effect on keys with one history.
	HistoryMs int64

	transport *rpc.Transport
	control   *controlclient.Client
	index     *index.Client
	drives    *drive.Client
	nodes     []*clusterpb.Node
	progress  io.Writer
}

// NewClient returns a client of the cluster with the nodes of a cluster file. transportConfig has the
// administrator's credentials, and lacks the node ID and Resolve. Each step writes a line to progress.
func NewClient(nodes []*clusterpb.Node, transportConfig rpc.Config, progress io.Writer) (*Client, error) {
	controlClient, transport, err := controlclient.ConnectAsAdministrator(nodes, transportConfig)
	if err != nil {
		return nil, err
	}
	indexClient := index.NewClient(index.ClientConfig{Transport: transport, Source: controlClient, FindTimeEpoch: controlClient.FindTimeEpoch})
	return &Client{transport: transport, control: controlClient, index: indexClient, drives: drive.NewClient(transport), nodes: nodes, progress: progress}, nil
}

// Close ends all connections.
func (c *Client) Close() {
	c.index.Close()
	c.control.Close()
	c.transport.Close()
}

func (c *Client) reportProgress(format string, arguments ...any) {
	fmt.Fprintf(c.progress, format+"\n", arguments...)
}

// runStep runs step, and reports the result of describe at every progressInterval until it returns.
func (c *Client) runStep(describe func() string, step func() error) error {
	result := make(chan error, 1)
	go func() { result <- step() }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(progressInterval):
			c.reportProgress("%s", describe())
		}
	}
}

func (c *Client) listNodeIDs(hasRole func(*clusterpb.Roles) bool) (nodeIDs []uint32) {
	for _, member := range c.nodes {
		if hasRole(member.Roles) {
			nodeIDs = append(nodeIDs, member.Id)
		}
	}
	return nodeIDs
}

// listKnownNodes returns the nodes of the cluster file, and then those that only the cached map has.
func (c *Client) listKnownNodes() []*clusterpb.Node {
	unlisted := maps.Clone(c.control.Map().Nodes)
	for _, member := range c.nodes {
		delete(unlisted, member.Id)
	}
	return slices.AppendSeq(slices.Clone(c.nodes), maps.Values(unlisted))
}

func (c *Client) findNodeIDs(names []string) (nodeIDs []uint32, err error) {
	nodes := c.listKnownNodes()
	for _, name := range names {
		position := slices.IndexFunc(nodes, func(member *clusterpb.Node) bool { return member.Name == name })
		if position < 0 {
			return nil, fmt.Errorf("the cluster file has no node %q", name)
		}
		nodeIDs = append(nodeIDs, nodes[position].Id)
	}
	return nodeIDs, nil
}

func (c *Client) formatNodes(nodeIDs []uint32) string {
	var names []string
	for _, member := range c.listKnownNodes() {
		if slices.Contains(nodeIDs, member.Id) {
			names = append(names, member.Name)
		}
	}
	return strings.Join(names, ", ")
}

// listStoreNodeIDs returns the nodes with the role of store.
func (c *Client) listStoreNodeIDs(store string) (nodeIDs []uint32) {
	for _, member := range c.listKnownNodes() {
		if store == backup.ControlStore && member.Roles.GetControl() || store == backup.IndexStore && member.Roles.GetIndex() {
			nodeIDs = append(nodeIDs, member.Id)
		}
	}
	return nodeIDs
}

func (c *Client) surveyStores(ctx context.Context, store string) surveys {
	return c.surveyNodes(ctx, store, c.listStoreNodeIDs(store))
}

func (c *Client) surveyNodes(ctx context.Context, store string, nodeIDs []uint32) surveys {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	responses := make([]*recoverypb.Survey, len(nodeIDs))
	var mutex sync.Mutex
	descriptors := descriptorTable{}
	var calls sync.WaitGroup
	for position, nodeID := range nodeIDs {
		// The callers treat the store of a node that does not answer as unknown.
		calls.Go(func() {
			responses[position], _ = surveyMethod.Call(ctx, c.transport, nodeID, rpc.LaneMetadata, &recoverypb.SurveyRequest{Store: store})
			mutex.Lock()
			defer mutex.Unlock()
			descriptors.shareDescriptors(responses[position])
		})
	}
	calls.Wait()
	result := surveys{}
	for position, response := range responses {
		if response != nil {
			result[nodeIDs[position]] = response
		}
	}
	return result
}

// waitForNodes returns when every node that is not declared lost answers, or after nodeStartTimeout. It fails if the
// responses contradict declared.
func (c *Client) waitForNodes(ctx context.Context, declared declaration) error {
	silentIDs := slices.DeleteFunc(c.listNodeIDs(func(*clusterpb.Roles) bool { return true }), declared.isLost)
	for deadline := time.Now().Add(nodeStartTimeout); ; {
		surveyed := c.surveyNodes(ctx, "", silentIDs)
		silentIDs = slices.DeleteFunc(silentIDs, func(nodeID uint32) bool { return surveyed[nodeID] != nil })
		if len(silentIDs) == 0 {
			break
		}
		if time.Now().After(deadline) || !timing.Sleep(ctx, pollInterval) {
			c.reportProgress("these nodes do not answer: %s", c.formatNodes(silentIDs))
			break
		}
	}
	if running := c.surveyNodes(ctx, "", declared.lostNodeIDs); len(running) > 0 {
		return fmt.Errorf("--lost names nodes that answer: %s", c.formatNodes(slices.Collect(maps.Keys(running))))
	}
	return nil
}

// waitForStores returns a survey in which each of nodeIDs is silent, or has a store that is open or has failed.
func (c *Client) waitForStores(ctx context.Context, store string, nodeIDs []uint32) surveys {
	deadline := time.Now().Add(storeOpenTimeout)
	for {
		result := c.surveyStores(ctx, store)
		isOpening := func(nodeID uint32) bool {
			return result[nodeID] != nil && !result.isOpen(nodeID) && result[nodeID].Failure == ""
		}
		if !slices.ContainsFunc(nodeIDs, isOpening) || time.Now().After(deadline) || !timing.Sleep(ctx, pollInterval) {
			return result
		}
	}
}

// checkVoters fails unless enough of voterIDs run to elect a leader. The others then cannot form a quorum either.
func (c *Client) checkVoters(store string, isOpen func(nodeID uint32) bool, voterIDs []uint32) error {
	closedIDs := slices.DeleteFunc(slices.Clone(voterIDs), isOpen)
	if openCount := len(voterIDs) - len(closedIDs); openCount < minRunningVoters {
		return fmt.Errorf("%d voters have an open %s store, expected at least %d; start %s", openCount, store, minRunningVoters, c.formatNodes(closedIDs))
	}
	return nil
}

// catalog is what the data drives hold.
type catalog struct {
	inventory archive.Inventory
	// manifests are those of one store, newest first.
	manifests []*backuppb.Manifest
}

func (c *Client) readCatalog(ctx context.Context, clusterID uint64, store string) (catalog, error) {
	inventory := archive.ListInventory(ctx, c.drives, c.listNodeIDs((*clusterpb.Roles).GetStorage), clusterID, 0,
		cluster.IndexLogExtent, cluster.CheckpointExtent, cluster.CatalogExtent)
	all, err := readManifests(ctx, c.drives, inventory)
	manifests := selectManifests(all, store, inventory)
	c.reportProgress("found %d %s checkpoints among %d recovery extents on %d drives", len(manifests), store, len(inventory.Shards), len(inventory.DriveIDs))
	return catalog{inventory, manifests}, err
}

func selectManifests(all []*backuppb.Manifest, store string, inventory archive.Inventory) []*backuppb.Manifest {
	return backup.SelectManifests(all, store, func(extentID uint64) bool { return inventory.Shards[extentID] != nil })
}

// readManifests returns those of both stores. It also returns those that it could read if it fails.
func readManifests(ctx context.Context, drives *drive.Client, inventory archive.Inventory) (all []*backuppb.Manifest, err error) {
	var mutex sync.Mutex
	err = visitExtents(ctx, inventory, cluster.CatalogExtent, func(ctx context.Context, shards []drive.Shard) error {
		manifests, err := backup.ReadManifests(ctx, drives, shards)
		mutex.Lock()
		defer mutex.Unlock()
		all = append(all, manifests...)
		return err
	})
	return all, err
}

// readMap returns the committed map of a cluster whose control has a leader.
func (c *Client) readMap(ctx context.Context) (*cluster.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, storeOpenTimeout)
	defer cancel()
	clusterMap, err := c.control.RefreshMap(ctx)
	if err != nil {
		return nil, fmt.Errorf("control has no leader; 'tristore admin health' names the remedy: %w", err)
	}
	return clusterMap, nil
}

// ReleaseHold lets collection resume after a recovery, and reports whether it was held. It refuses while the
// recovery is unfinished.
func (c *Client) ReleaseHold(ctx context.Context) (wasHeld bool, err error) {
	clusterMap, err := c.readMap(ctx)
	if err != nil || cluster.GetRecoveryPhase(clusterMap.Header) == cluster.RecoveryNone {
		return false, err
	}
	surveyed, lost, err := c.surveyLostSpans(ctx, declaration{}, backup.IndexStore, nil)
	recorded := clusterMap.Header.CloneVT()
	state.AddRecoveredSpans(recorded, surveyed.listIncarnations())
	if err != nil || len(lost) > 0 || !recorded.EqualVT(clusterMap.Header) {
		return false, errors.Join(state.ErrRecoveryUnfinished, err)
	}
	var refusal error
	err = c.control.ModifyHeader(ctx, func(header *clusterpb.Header) { refusal = state.ReleaseRecovery(header, recorded.RecoveryIncarnation) })
	return refusal == nil, cmp.Or(refusal, err)
}
