package main

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
)

// observer reads and changes the control state.
type observer struct {
	*control.Client
	transport *rpc.Transport
}

func connectObserver(processes *devcluster.Cluster) (*observer, error) {
	credentials, err := pki.LoadCredentials(processes.Config.SecurityDirectory, pki.AdminName, pki.AdminNodeID)
	if err != nil {
		return nil, err
	}
	logger := slog.New(slog.DiscardHandler)
	client, err := control.NewClient(control.ClientConfig{Node: &clusterpb.Node{Id: pki.AdminNodeID, Name: pki.AdminName}, Seeds: processes.Config.BuildMapNodes(), Logger: logger})
	if err != nil {
		return nil, err
	}
	o := &observer{client, rpc.New(rpc.Config{NodeID: pki.AdminNodeID, Resolve: client.ResolveAddress, Credentials: credentials, Logger: logger})}
	client.Start(o.transport)
	return o, nil
}

func (o *observer) close() {
	o.Close()
	o.transport.Close()
}

// progress describes the extents, given the drives that the scenario has made unavailable.
type progress struct {
	hasData                  map[uint32]bool // By group ID.
	extentCount, storedBytes uint64
	deletedSlotCount         int
	// pendingBytes are the shards in the two live sites that are lost or missing, and can be rebuilt
	// before the third site returns.
	pendingBytes uint64
	// fencedExtentCount is the number of open extents in groups with a deleted drive.
	fencedExtentCount uint64
	// marginCounts counts the three-site extents by margin. It assumes that the third site is stopped.
	marginCounts map[int]uint64
}

func (o *observer) measureProgress(ctx context.Context, isDeleted map[uint64]bool) (progress, error) {
	status, err := o.GetStatus(ctx)
	if err != nil {
		return progress{}, err
	}
	clusterMap, err := o.WaitForMap(ctx, func(m *cluster.Map) bool { return m.Version >= status.MapVersion })
	if err != nil {
		return progress{}, err
	}
	p := progress{hasData: map[uint32]bool{}, marginCounts: map[int]uint64{}}
	for _, summary := range status.Groups {
		deleted := cluster.SelectSlots(clusterMap.Groups[summary.GroupId], func(driveID uint64) bool { return isDeleted[driveID] })
		p.deletedSlotCount += deleted.Count()
		if cluster.CountSlotBlocks(summary) > 0 {
			p.hasData[summary.GroupId] = true
		}
		for _, class := range summary.Classes {
			if class.State == clusterpb.Extent_OPEN && deleted|erasure.SlotSet(class.MissingSlots) != 0 {
				p.fencedExtentCount += class.ExtentCount
			}
			if !cluster.IsSealedData(class) {
				continue
			}
			geometry := erasure.Geometry(class.Geometry)
			live := geometry.Slots().OutsideSite(stoppedSite)
			available := live &^ deleted &^ erasure.SlotSet(class.MissingSlots)
			p.extentCount += class.ExtentCount
			p.storedBytes += class.BlockCount * uint64(geometry.Slots().Count()) * drive.BlockSize
			if geometry.Margin(available) >= 0 {
				p.pendingBytes += class.BlockCount * uint64((live &^ available).Count()) * drive.BlockSize
			}
			if _, isTwoSite := geometry.ExcludedSite(); !isTwoSite {
				p.marginCounts[geometry.Margin(available)] += class.ExtentCount
			}
		}
	}
	return p, nil
}

// sumMetrics returns the totals of the unlabeled metrics of nodes.
func sumMetrics(ctx context.Context, nodes []devcluster.NodeDescription) (map[string]float64, error) {
	totals := map[string]float64{}
	for _, member := range nodes {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, member.AdminEndpoint+node.MetricsPath, nil)
		if err != nil {
			return nil, err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, fmt.Errorf("read the metrics of %s: %w", member.Name, err)
		}
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			name, text, _ := strings.Cut(lines.Text(), " ")
			if value, err := strconv.ParseFloat(text, 64); err == nil {
				totals[name] += value
			}
		}
		response.Body.Close()
	}
	return totals, nil
}
