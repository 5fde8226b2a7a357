package purge

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/replication/replicationpb"
)

// staleNode has a cached map without the request at requestTime, and a log that lacks the changes of the last hour.
type staleNode struct {
	cluster.Source
	maintenance.Clock
	Surveyor
	requestTime time.Time
}

func (staleNode) Map() *cluster.Map { return &cluster.Map{Header: &clusterpb.Header{}} }

func (n staleNode) RefreshMap(context.Context) (*cluster.Map, error) {
	return &cluster.Map{Header: &clusterpb.Header{ErasureRequestedMs: n.requestTime.UnixMilli()}}, nil
}

func (n staleNode) Now() time.Time { return n.requestTime.Add(time.Second) }

func (staleNode) ReadCommitIndexes(context.Context) (map[uint64]uint64, time.Duration, bool) {
	return nil, time.Hour, true
}

func TestPurgeWithAStaleMapWaitsForTheLog(t *testing.T) {
	node := staleNode{requestTime: time.Now()}
	p := purger{Config: Config{Source: node, Clock: node, Surveyor: node, RemoveScratchDirectory: func() error { return nil }}}
	if err := p.purgeStore(t.Context(), nil, &replicationpb.ErasureTimes{}); err == nil || !strings.Contains(err.Error(), "not yet in the change log") {
		t.Errorf("the purge gave the error %v, expected that it waits for the log", err)
	}
}
