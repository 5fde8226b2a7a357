package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// withheldUpdateInterval separates two requests for an update that the leader withheld.
	withheldUpdateInterval = 500 * time.Millisecond
	peerFetchTimeout       = 5 * time.Second
	// mapFetchTimeout allows the largest map on a slow link. The transport ends a call to a silent peer within seconds.
	mapFetchTimeout = 30 * time.Minute
)

// mapRefresh is one linearizable read of the map, shared by the callers that arrived before it began.
type mapRefresh struct {
	done chan struct{}
	err  error
}

// Map implements cluster.Source.
func (c *Client) Map() *cluster.Map { return c.currentMap.Load() }

// MapChanged implements cluster.Source.
func (c *Client) MapChanged() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mapChanged
}

// RefreshMap implements cluster.Source.
func (c *Client) RefreshMap(ctx context.Context) (*cluster.Map, error) {
	c.mutex.Lock()
	if c.pendingRefresh == nil {
		c.pendingRefresh = &mapRefresh{done: make(chan struct{})}
	}
	refresh := c.pendingRefresh
	c.mutex.Unlock()
	timing.Notify(c.refreshWake)
	select {
	case <-refresh.done:
		if refresh.err != nil {
			return nil, refresh.err
		}
		return c.Map(), nil
	case <-ctx.Done():
		return nil, fmt.Errorf("refresh the cluster map: %w", ctx.Err())
	case <-c.lifetime.Done():
		return nil, ErrClosed
	}
}

// WaitForMap returns the first cached map that satisfies isReady.
func (c *Client) WaitForMap(ctx context.Context, isReady func(*cluster.Map) bool) (*cluster.Map, error) {
	for {
		changed := c.MapChanged()
		if m := c.Map(); isReady(m) {
			return m, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for the cluster map: %w", errors.Join(ctx.Err(), c.HeartbeatError()))
		case <-c.lifetime.Done():
			return nil, ErrClosed
		}
	}
}

// ChangeMap commits the entities that buildChange returns: modified copies of entities of its
// argument, and new entities with a zero ModifiedVersion. If one of them has changed meanwhile,
// buildChange is called again with a newer map. A nil change commits nothing. When ChangeMap returns
// nil, Map includes the change.
func (c *Client) ChangeMap(ctx context.Context, buildChange func(*cluster.Map) (*clusterpb.MapUpdate, error)) error {
	for {
		m, err := c.RefreshMap(ctx)
		if err != nil {
			return err
		}
		change, err := buildChange(m)
		if change == nil || err != nil {
			return err
		}
		_, err = c.execute(ctx, &controlpb.Command{Operation: &controlpb.Command_ChangeMap{ChangeMap: change}})
		if !errors.Is(err, control.ErrMapConflict) {
			return err
		}
	}
}

// MarkIndexBootstrapped records that the first index range exists.
func (c *Client) MarkIndexBootstrapped(ctx context.Context) error {
	return c.ModifyHeader(ctx, func(header *clusterpb.Header) { header.IndexBootstrapped = true })
}

// ModifyHeader commits the changes, if any, that modify makes to a copy of the header.
// After a conflict it calls modify again, with the newer header.
func (c *Client) ModifyHeader(ctx context.Context, modify func(*clusterpb.Header)) error {
	return c.ChangeMap(ctx, func(m *cluster.Map) (*clusterpb.MapUpdate, error) {
		header := m.Header.CloneVT()
		modify(header)
		if header.EqualVT(m.Header) {
			return nil, nil
		}
		return &clusterpb.MapUpdate{Header: header}, nil
	})
}

func (c *Client) RequireMapVersion(ctx context.Context, version uint64) error {
	if c.Map().Version >= version {
		return nil
	}
	_, err := c.RefreshMap(ctx)
	return err
}

func (c *Client) buildMapRequest() *controlpb.MapRequest {
	return &controlpb.MapRequest{ClusterId: c.config.Identity.ClusterID(), BaseVersion: c.Map().Version, NeedsMapSource: c.needsMapSource.Load()}
}

func (c *Client) runMapRefreshes() {
	for {
		select {
		case <-c.refreshWake:
		case <-c.lifetime.Done():
			return
		}
		c.mutex.Lock()
		refresh := c.pendingRefresh
		c.pendingRefresh = nil
		c.mutex.Unlock()
		if refresh == nil {
			continue
		}
		startTime := time.Now()
		if refresh.err = c.readCommittedMap(); refresh.err == nil {
			c.recordControlCheck(startTime)
		}
		close(refresh.done)
	}
}

// readCommittedMap returns once the cached map has the version that the leader first reports.
func (c *Client) readCommittedMap() error {
	var version uint64
	for {
		// After a timeout the request is built again, because its response could be as large as the whole map.
		ctx, cancel := context.WithTimeout(c.lifetime, attemptTimeout)
		response, err := callLeader(ctx, c, control.GetMapMethod, c.buildMapRequest())
		cancel()
		if errors.Is(err, context.DeadlineExceeded) {
			continue
		}
		if err != nil {
			return err
		}
		version = cmp.Or(version, response.Version)
		changed := c.MapChanged()
		if err := c.acceptResponse(response); err != nil {
			return err
		}
		if c.Map().Version < version {
			timing.WaitForWakeup(c.lifetime, withheldUpdateInterval, changed)
		}
		if c.Map().Version >= version {
			return nil
		}
	}
}

// acceptResponse applies the leader's update, or starts to fetch it from the peer that it names.
func (c *Client) acceptResponse(response *controlpb.MapResponse) error {
	c.config.Counters.RecordCounters(response.SyncCounters)
	if response.Version <= c.Map().Version {
		c.needsMapSource.Store(false)
	}
	if source := response.MapSource; source != nil {
		c.rememberAddress(source)
		c.requestPeerMap(source.Id)
	}
	return c.applyUpdate(response.MapUpdate)
}

// requestPeerMap starts a fetch from nodeID, unless one is already queued.
func (c *Client) requestPeerMap(nodeID uint32) {
	select {
	case c.mapSources <- nodeID:
	default:
	}
}

// runPeerMapFetches reads large updates from the nodes that the leader names.
func (c *Client) runPeerMapFetches() {
	for {
		select {
		case nodeID := <-c.mapSources:
			ctx, cancel := context.WithTimeout(c.lifetime, mapFetchTimeout)
			response, err := control.GetCachedMapMethod.Call(ctx, c.transport, nodeID, rpc.LaneMetadata, c.buildMapRequest())
			cancel()
			if err == nil {
				err = c.applyUpdate(response.MapUpdate)
			}
			if err != nil {
				c.logger.Debug("fetch the cluster map from a peer", "peer", nodeID, "error", err)
			}
		case <-c.lifetime.Done():
			return
		}
	}
}

func (c *Client) serveCachedMap(ctx context.Context, request *controlpb.MapRequest) (*controlpb.MapResponse, error) {
	m := c.Map()
	if request.RightsOnly && m.Version == 0 { // The answer shows only that the caller is not isolated.
		return &controlpb.MapResponse{}, nil
	}
	if err := control.CheckClusterID(m, request.ClusterId); err != nil {
		return nil, err
	}
	if request.RightsOnly {
		return c.serveRights(ctx, request.BaseVersion)
	}
	encoded, err := c.updates.EncodeUpdate(m, request.BaseVersion, cluster.NeedsSecrets(c.config.Node.Roles) && control.MayReadSecrets(ctx))
	return &controlpb.MapResponse{Version: m.Version, MapUpdate: encoded}, err
}

// applyUpdate publishes the map that results from an encoded update, which may be empty.
func (c *Client) applyUpdate(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	update := &clusterpb.MapUpdate{}
	if err := update.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode a map update of %d bytes: %w", len(encoded), err)
	}
	if err := c.checkSecrets(update); err != nil {
		return err
	}
	if update.Header != nil {
		if err := c.config.Identity.AcceptMap(update); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next, err := buildNextMap(c.Map(), update)
	if err == nil {
		c.publishMapLocked(next)
	}
	return err
}

func (c *Client) checkSecrets(update *clusterpb.MapUpdate) error {
	if update.LacksSecrets && cluster.NeedsSecrets(c.config.Node.Roles) {
		return fmt.Errorf("map version %d lacks the secrets that the roles of this node need: %w", update.Version, control.ErrForbidden)
	}
	return nil
}

// buildNextMap returns current if update is not newer.
func buildNextMap(current *cluster.Map, update *clusterpb.MapUpdate) (*cluster.Map, error) {
	if update.Header.GetRecoveryIncarnation() > current.Header.RecoveryIncarnation && cluster.IsSeparatedByRecovery(max(current.Version, update.BaseVersion), update.Version) {
		// A recovery of control has modified every entity, so those that update lacks were lost.
		current = cluster.NewEmptyMap()
		update.BaseVersion = 0
	}
	return current.Apply(update)
}

// publishMapLocked caches next. It keeps the rights from peers until a map is as new as they are.
func (c *Client) publishMapLocked(next *cluster.Map) {
	if c.peerRights != nil && c.peerRights.Version > next.Version {
		next = applyPeerRights(next, c.peerRights)
	} else {
		c.peerRights = nil
	}
	if next.Announced != nil && next.Announced.Version <= cmp.Or(c.peerRights, next).Version {
		next = copyWithAnnounced(next, nil)
	}
	if c.currentMap.Swap(next) != next {
		close(c.mapChanged)
		c.mapChanged = make(chan struct{})
	}
}
