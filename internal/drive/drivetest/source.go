package drivetest

import (
	"context"
	"sync"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// Source is a cluster.Source whose map the test changes.
type Source struct {
	mutex   sync.Mutex
	current *cluster.Map
	changed chan struct{}
}

// NewSource returns a source with the empty map.
func NewSource() *Source {
	return &Source{current: cluster.NewEmptyMap(), changed: make(chan struct{})}
}

// Update adds or replaces the entities of update, and sets its version.
func (s *Source) Update(update *clusterpb.MapUpdate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update.Version = s.current.Version + 1
	next, err := s.current.Apply(update)
	if err != nil {
		panic(err)
	}
	close(s.changed)
	s.current, s.changed = next, make(chan struct{})
}

// UpdateSettings applies modify to a copy of the settings.
func (s *Source) UpdateSettings(modify func(*clusterpb.Settings)) {
	header := s.Map().Header.CloneVT()
	modify(header.Settings)
	s.Update(&clusterpb.MapUpdate{Header: header})
}

// Map implements cluster.Source.
func (s *Source) Map() *cluster.Map {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current
}

// RefreshMap implements cluster.Source.
func (s *Source) RefreshMap(context.Context) (*cluster.Map, error) { return s.Map(), nil }

// MapChanged implements cluster.Source.
func (s *Source) MapChanged() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changed
}
