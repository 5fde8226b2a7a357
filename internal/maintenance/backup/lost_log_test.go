package backup

import (
	"context"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// fixedEnvironment is a constant map and the local clock.
type fixedEnvironment struct {
	cluster.Source
	clusterMap *cluster.Map
}

func (e fixedEnvironment) Map() *cluster.Map { return e.clusterMap }
func (fixedEnvironment) Now() time.Time      { return time.Now() }
func (fixedEnvironment) IsTimeKnown() bool   { return true }

func TestLogExtentThatWasLostBeforeItsSealRequestsCheckpoints(t *testing.T) {
	row := &clusterpb.Extent{Id: 1}
	cluster.Seal{MayBeLost: true}.ApplyTo(row, time.Now().UnixMilli())
	environment := fixedEnvironment{clusterMap: &cluster.Map{Header: &clusterpb.Header{}}}
	requestCount := 0
	r := retention{config: Config{Clock: environment, RequestCheckpoints: func(context.Context) error {
		requestCount++
		return nil
	}}}
	r.config.Source = environment
	if err := r.retireExtents(t.Context(), map[uint64]*clusterpb.Extent{row.Id: row}, 1); err != nil || requestCount != 1 {
		t.Errorf("retireExtents made %d requests and returned %v, expected 1 request", requestCount, err)
	}
}
