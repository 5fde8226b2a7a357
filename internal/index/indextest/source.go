package indextest

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/release"
)

// Source is a cluster.Source that stands in for control.
type Source struct {
	current atomic.Pointer[cluster.Map]
	mutex   sync.Mutex
	changed chan struct{}
}

// NewSource returns a map with cellCount cells. The nodes have the IDs 1 to 9*cellCount, and the
// cells 1 to cellCount.
func NewSource(cellCount int) *Source {
	clusterMap := cluster.NewEmptyMap()
	clusterMap.Header.Epoch = 1
	clusterMap.Header.ClusterVersion = uint32(release.SupportedVersions().Newest)
	clusterMap.Nodes, clusterMap.Cells = make(map[uint32]*clusterpb.Node), make(map[uint32]*clusterpb.Cell)
	s := &Source{changed: make(chan struct{})}
	s.current.Store(clusterMap)
	for range cellCount {
		s.AddCell()
	}
	return s
}

// AddCell publishes a map with one more cell, and returns it.
func (s *Source) AddCell() *clusterpb.Cell {
	cell := new(clusterpb.Cell)
	s.publish(func(next *cluster.Map) {
		next.Nodes, next.Cells = maps.Clone(next.Nodes), maps.Clone(next.Cells)
		cell.Id = uint32(len(next.Cells)) + 1
		for nodeID := (cell.Id-1)*CellSize + 1; nodeID <= cell.Id*CellSize; nodeID++ {
			next.Nodes[nodeID] = &clusterpb.Node{Id: nodeID, Site: GetSite(nodeID), Roles: &clusterpb.Roles{Index: true}}
			cell.NodeIds = append(cell.NodeIds, nodeID)
		}
		next.Cells[cell.Id] = cell
	})
	return cell
}

// Map implements cluster.Source.
func (s *Source) Map() *cluster.Map { return s.current.Load() }

// RefreshMap implements cluster.Source.
func (s *Source) RefreshMap(context.Context) (*cluster.Map, error) { return s.Map(), nil }

// MapChanged implements cluster.Source.
func (s *Source) MapChanged() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changed
}

// ModifyHeader publishes a map with a modified copy of the header.
func (s *Source) ModifyHeader(modify func(*clusterpb.Header)) {
	s.publish(func(next *cluster.Map) {
		next.Header = next.Header.CloneVT()
		modify(next.Header)
	})
}

// MarkDown publishes a map in which nodeID is down.
func (s *Source) MarkDown(nodeID uint32) {
	s.publish(func(next *cluster.Map) {
		next.Nodes = maps.Clone(next.Nodes)
		next.Nodes[nodeID] = next.Nodes[nodeID].CloneVT()
		next.Nodes[nodeID].Down = true
	})
}

// AddGateway publishes a map with one more gateway.
func (s *Source) AddGateway(nodeID uint32) {
	s.publish(func(next *cluster.Map) {
		next.Nodes = maps.Clone(next.Nodes)
		next.Nodes[nodeID] = &clusterpb.Node{Id: nodeID, Site: GetSite(nodeID), Roles: &clusterpb.Roles{Gateway: true}}
	})
}

// SetDown publishes a map in which the nodes are down or up.
func (s *Source) SetDown(isDown bool, nodeIDs ...uint32) {
	s.publish(func(next *cluster.Map) {
		next.Nodes = maps.Clone(next.Nodes)
		for _, nodeID := range nodeIDs {
			next.Nodes[nodeID] = next.Nodes[nodeID].CloneVT()
			next.Nodes[nodeID].Down = isDown
		}
	})
}

func (s *Source) publish(modify func(*cluster.Map)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := *s.Map()
	next.Version++
	modify(&next)
	s.current.Store(&next)
	close(s.changed)
	s.changed = make(chan struct{})
}

// MarkBootstrapped serves indexserver.Config.MarkBootstrapped.
func (s *Source) MarkBootstrapped(context.Context) error {
	s.ModifyHeader(func(header *clusterpb.Header) { header.IndexBootstrapped = true })
	return nil
}
