package server

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/timing"
)

// maxExtentsPerAllocation bounds the work of one request.
const maxExtentsPerAllocation = 64

// leaderRequest is a request that only the leader of the sender's cluster may serve.
type leaderRequest interface {
	rpc.Message
	GetClusterId() uint64
}

func handleOnLeader[Request leaderRequest, Response rpc.Message](
	s *Server, method rpc.Method[Request, Response], handler func(*leader, context.Context, Request) (Response, error),
) {
	method.Handle(s.transport, func(ctx context.Context, request Request) (response Response, err error) {
		leader := s.getConfirmedLeader()
		if leader == nil || s.host.CheckCaller(ctx) != nil {
			return response, control.ErrNotLeader
		}
		if err := control.CheckClusterID(leader.getMap(), request.GetClusterId()); err != nil {
			if heartbeat, isHeartbeat := any(request).(*controlpb.HeartbeatRequest); isHeartbeat {
				leader.recordForeignHeartbeat(rpc.PeerFromContext(ctx), heartbeat)
			}
			return response, err
		}
		if err := control.CheckAdministratorVersion(leader.getMap(), rpc.IdentityFromContext(ctx)); err != nil {
			return response, err
		}
		if leader.witnesses.isOutdated.Load() {
			return response, control.ErrOutdated
		}
		return handler(leader, ctx, request)
	})
}

func (s *Server) registerHandlers() {
	control.FindLeaderMethod.Handle(s.transport, s.findLeader)
	handleOnLeader(s, control.HeartbeatMethod, (*leader).receiveHeartbeat)
	handleOnLeader(s, control.GetMapMethod, (*leader).readMap)
	handleOnLeader(s, control.ExecuteMethod, (*leader).executeRequest)
	handleOnLeader(s, control.ListExtentsMethod, (*leader).listExtents)
	handleOnLeader(s, control.ReadDeletionStateMethod, (*leader).serveDeletionState)
	handleOnLeader(s, control.LeaseRewriteMethod, (*leader).leaseRewrite)
	handleOnLeader(s, control.GetStatusMethod, (*leader).getStatus)
	handleOnLeader(s, control.ConfirmArchiveMethod, (*leader).confirmArchive)
	handleOnLeader(s, control.ReadTimeMethod, (*leader).readTime)
	handleOnLeader(s, control.ResetTimeMethod, (*leader).resetTime)
}

func (s *Server) unregisterHandlers() {
	control.FindLeaderMethod.Unregister(s.transport)
	control.HeartbeatMethod.Unregister(s.transport)
	control.GetMapMethod.Unregister(s.transport)
	control.ExecuteMethod.Unregister(s.transport)
	control.ListExtentsMethod.Unregister(s.transport)
	control.ReadDeletionStateMethod.Unregister(s.transport)
	control.LeaseRewriteMethod.Unregister(s.transport)
	control.GetStatusMethod.Unregister(s.transport)
	control.ConfirmArchiveMethod.Unregister(s.transport)
	control.ReadTimeMethod.Unregister(s.transport)
	control.ResetTimeMethod.Unregister(s.transport)
}

func (s *Server) findLeader(context.Context, *rpc.Empty) (*controlpb.FindLeaderResponse, error) {
	client := s.config.Client
	response := &controlpb.FindLeaderResponse{IsLeader: s.getConfirmedLeader() != nil, ClusterId: client.Config().Identity.ClusterID()}
	status, _ := s.host.Status(control.GroupID)
	leaderID := cmp.Or(status.LeaderNodeID, client.PresumedLeaderID())
	if address, found := client.ResolveAddress(leaderID); found {
		response.PresumedLeader = &controlpb.NodeAddress{Id: leaderID, Address: address}
	}
	return response, nil
}

func (l *leader) receiveHeartbeat(ctx context.Context, request *controlpb.HeartbeatRequest) (*controlpb.MapResponse, error) {
	m, nodeID := l.getMap(), rpc.PeerFromContext(ctx)
	if err := checkRegistration(m, nodeID, request); err != nil {
		return nil, err
	}
	if err := l.authorizeHeartbeat(m, rpc.IdentityFromContext(ctx), request); err != nil {
		return nil, err
	}
	if err := l.recordWitness(m, nodeID, request); err != nil {
		return nil, err
	}
	if nodeID != pki.AdminNodeID { // An administrator's program gets maps and the time, and is no node.
		l.timeSource.recordHeartbeat(m, nodeID, request)
		if l.liveness.recordHeartbeat(nodeID, request) {
			// Arriving nodes slow the leader, and a hand-off would make all nodes arrive at the next one.
			l.host.SuppressLeaderTransfer()
		}
	}
	if len(m.Groups) == 0 || m.Nodes[nodeID] == nil {
		timing.Notify(l.membershipWake)
	}
	response, err := l.offerUpdate(ctx, m, request.MapVersion, request.NeedsMapSource)
	l.timeSource.reportTime(response)
	l.timeSource.limitFirstMeasuredTime(m, request, response)
	response.RollbackExcluded = l.sequenceCheck.hasPassed.Load()
	busyMaintainers := l.busyMaintainers.Load()
	response.RepairIdle = busyMaintainers != nil && !(*busyMaintainers)[nodeID]
	return response, err
}

// offerUpdate returns the update from baseVersion to m or, beyond the budget or if needsSource, a peer to ask for it.
func (l *leader) offerUpdate(ctx context.Context, m *cluster.Map, baseVersion uint64, needsSource bool) (*controlpb.MapResponse, error) {
	nodeID := rpc.PeerFromContext(ctx)
	hasSecrets := control.MayReadSecrets(ctx) // on a map at least as new as m, so no removed node gets a later secret
	update, err := l.updates.EncodeUpdate(m, baseVersion, hasSecrets)
	if update == nil {
		return &controlpb.MapResponse{}, err
	}
	response := &controlpb.MapResponse{Version: m.Version, SyncCounters: l.host.GetSyncCounters()}
	if baseVersion == 0 && l.witnesses.isFirstMapWithheld(m, nodeID) {
		return response, nil
	}
	// The leader's own node needs no link, and may be the only source for the others.
	prefersSource := needsSource && len(update) > smallUpdateBytes && nodeID != l.transport.NodeID()
	if !prefersSource && l.updateAdmission.admit(nodeID, baseVersion, len(update)) {
		response.MapUpdate = update
	} else if source := l.liveness.chooseMapSource(m, nodeID, baseVersion, hasSecrets); source != nil {
		response.MapSource = &controlpb.NodeAddress{Id: source.Id, Address: source.Address}
	}
	return response, nil
}

// checkRegistration refuses a heartbeat whose description of its node cannot enter the map.
func checkRegistration(m *cluster.Map, nodeID uint32, request *controlpb.HeartbeatRequest) error {
	configured, known := request.Node, m.Nodes[nodeID]
	var reason string
	switch {
	case configured == nil && known == nil:
		reason = "is unknown and sent no description"
	case configured == nil:
		return nil
	case configured.Id != nodeID || configured.Site >= cluster.SiteCount:
		reason = fmt.Sprintf("describes itself with ID %d and site %d", configured.Id, configured.Site)
	case known == nil && len(request.SiteNames) > 0 && !slices.Equal(request.SiteNames, listSiteNames(m)):
		reason = fmt.Sprintf("has the sites %q in its cluster file, expected %q; the name of a site cannot change", request.SiteNames, listSiteNames(m))
	case known != nil && known.Name != configured.Name:
		reason = fmt.Sprintf("is named %q, but node %q has the same ID; rename it", configured.Name, known.Name)
	case known != nil && known.Site != configured.Site:
		reason = fmt.Sprintf("is configured in site %d but registered in site %d; a node that changes sites needs a new name", configured.Site, known.Site)
	default:
		return nil
	}
	return fmt.Errorf("node %d %s: %w", nodeID, reason, control.ErrInvalidRequest)
}

func listSiteNames(m *cluster.Map) (names []string) {
	for _, site := range m.Header.Sites {
		names = append(names, site.Name)
	}
	return names
}

func (l *leader) readMap(ctx context.Context, request *controlpb.MapRequest) (*controlpb.MapResponse, error) {
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	return l.offerUpdate(ctx, l.getMap(), request.BaseVersion, request.NeedsMapSource)
}

func (l *leader) executeRequest(ctx context.Context, command *controlpb.Command) (*controlpb.Result, error) {
	if err := rpc.Authorize(ctx, getCommandCallers(l.getMap(), command)); err != nil {
		return nil, err
	}
	if command.GetUpdate() != nil { // It can start a quarantine.
		if _, err := l.timeSource.WaitForTime(ctx); err != nil {
			return nil, err
		}
	}
	if issuesID(command) {
		if err := l.sequenceCheck.waitUntilPassed(ctx); err != nil {
			return nil, err
		}
	}
	command.BucketIdIncrement = 0
	if createsBucket(command) {
		command.BucketIdIncrement = 1 + rand.Uint32N(state.MaxBucketIDIncrement)
	}
	allocation := command.GetAllocate()
	if allocation != nil {
		allocation.Count = min(max(allocation.Count, 1), maxExtentsPerAllocation)
		l.liveness.recordWriter(allocation.WriterId, l.getMap().Header.Epoch)
		allocation.GroupIds = l.chooseGroups(allocation)
	}
	release, err := l.admitBucketChange(ctx, command.GetChangeMap())
	if err != nil {
		return nil, err
	}
	result, err := l.propose(ctx, command)
	release()
	if err == nil && result.Code == controlpb.Result_OK {
		l.archiveAccessChange(ctx, command.GetChangeMap())
	}
	if err == nil && allocation != nil && !allocation.UseReserve {
		l.updateAdmission.recordAllocation(rpc.PeerFromContext(ctx), result.MapVersion)
	}
	return result, err
}

func (l *leader) listExtents(ctx context.Context, request *controlpb.ExtentsRequest) (*controlpb.ExtentsResponse, error) {
	filter := cluster.ExtentFilter(request.Filter)
	if filter > cluster.UrgentRepackableExtents || request.Limit > control.MaxExtentsPerPage || len(request.ExtentIds) > control.MaxExtentsPerPage {
		return nil, fmt.Errorf("list extents with filter %d, limit %d and %d IDs: %w", filter, request.Limit, len(request.ExtentIds), control.ErrInvalidRequest)
	}
	if filter == cluster.CollectableExtents { // It selects the expired quarantines.
		if _, err := l.timeSource.WaitForTime(ctx); err != nil {
			return nil, err
		}
	}
	response := &controlpb.ExtentsResponse{}
	err := l.readExtents(ctx, func(lister state.Lister) (err error) {
		response.MapVersion = lister.Map.Version
		if len(request.ExtentIds) == 0 {
			response.Extents, err = lister.ListExtents(cluster.ExtentQuery{
				GroupIDs: request.GroupIds, Filter: filter, AfterID: request.AfterId, Limit: int(request.Limit),
			})
			return err
		}
		response.Extents, err = state.ReadExtents(lister.Reader, request.ExtentIds)
		return err
	})
	return response, err
}
