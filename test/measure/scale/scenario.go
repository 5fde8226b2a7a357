package scale

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

const (
	settleTime       = 5 * time.Second
	detectionTimeout = time.Minute
)

type scenario struct {
	options
	*harness.Cluster
}

func (s *scenario) run(ctx context.Context) error {
	formed := s.Control.Map()
	log.Printf("%d nodes, %d drives, %d groups, %d cells; the map has %d kB",
		len(s.Config.Nodes), len(formed.Drives), len(formed.Groups), len(formed.Cells), formed.BuildUpdate(0).SizeVT()/1e3)
	nodes := s.Describe().Nodes
	if err := lowerDataPriority(nodes); err != nil {
		return err
	}
	idle := func() error {
		timing.Sleep(ctx, s.window)
		return ctx.Err()
	}
	timing.Sleep(ctx, settleTime)
	if err := s.measureUsage(ctx, "idle", nodes, idle); err != nil {
		return err
	}
	if err := s.measureUsage(ctx, "main job", nodes, func() error { return s.runLoad(ctx, "main job", nodes) }); err != nil {
		return err
	}
	if err := s.measureOutage(ctx); err != nil {
		return err
	}
	if err := s.CheckReadBack(ctx, s.Describe().Nodes); err != nil {
		return err
	}
	return s.measureUsage(ctx, "idle after the load", s.Describe().Nodes, idle)
}

// lowerDataPriority keeps the data nodes from delaying the voters, which would have machines of their own.
func lowerDataPriority(nodes []devcluster.NodeDescription) (err error) {
	const niceness = 10
	for _, member := range nodes {
		if member.IndexDirectory == "" {
			err = errors.Join(err, syscall.Setpriority(syscall.PRIO_PGRP, member.PID, niceness))
		}
	}
	return err
}

func (s *scenario) runLoad(ctx context.Context, period string, nodes []devcluster.NodeDescription) error {
	measured, err := s.RunLoad(ctx, harness.Load{Nodes: nodes, Workload: "main", SizeScale: s.sizeScale, Step: bench.Step{Rate: s.putRate, Duration: s.window}})
	if err == nil {
		harness.LogLatencies(period, measured, 0, s.window)
	}
	return err
}

// measureOutage kills the site of the control leader and starts it again, each under load on the other sites.
func (s *scenario) measureOutage(ctx context.Context) error {
	status, err := s.Control.GetStatus(ctx)
	if err != nil {
		return err
	}
	before := s.Control.Map()
	site := before.Nodes[status.LeaderNodeId].Site
	isInSite := func(member devcluster.NodeDescription) bool { return member.Site == before.Header.Sites[site].Name }
	survivors := slices.DeleteFunc(s.Describe().Nodes, isInSite)
	targets := slices.DeleteFunc(s.Describe().Nodes, func(member devcluster.NodeDescription) bool { return !isInSite(member) })
	for _, phase := range []struct {
		name              string
		change            func(name string) error
		expectedDownCount int
	}{
		{"site killed", func(name string) error { return s.SignalNode(name, syscall.SIGKILL) }, len(targets)},
		{"site restarted", func(name string) error {
			time.Sleep(s.restartInterval)
			return s.StartNode(name)
		}, 0},
	} {
		err := s.measureUsage(ctx, phase.name, survivors, func() error {
			var load errgroup.Group
			load.Go(func() error { return s.runLoad(ctx, phase.name, survivors) })
			startTime := time.Now()
			var err error
			for _, member := range targets {
				err = errors.Join(err, phase.change(member.Name))
			}
			if err == nil && phase.expectedDownCount == 0 {
				err = lowerDataPriority(s.Describe().Nodes)
			}
			if err == nil {
				err = s.waitForDownCount(ctx, site, phase.expectedDownCount)
				log.Printf("%s: the map says so after %.1f s", phase.name, time.Since(startTime).Seconds())
			}
			return errors.Join(err, load.Wait())
		})
		if err != nil {
			return err
		}
	}
	for groupID, group := range s.Control.Map().Groups {
		if !slices.Equal(group.DriveIds, before.Groups[groupID].GetDriveIds()) {
			return fmt.Errorf("group %d changed from %v to %v", groupID, before.Groups[groupID], group)
		}
	}
	return nil
}

// waitForDownCount waits until that many nodes of site are down. It fails if a node of another site is.
func (s *scenario) waitForDownCount(ctx context.Context, site uint32, expected int) error {
	ctx, cancel := context.WithTimeout(ctx, detectionTimeout)
	defer cancel()
	var wrongErr error
	_, err := s.Control.WaitForMap(ctx, func(m *cluster.Map) bool {
		downCount := 0
		for _, member := range m.Nodes {
			if member.Down && member.Site == site {
				downCount++
			} else if member.Down {
				wrongErr = fmt.Errorf("node %s of a live site was marked down in map version %d", member.Name, m.Version)
			}
		}
		return downCount == expected
	})
	return errors.Join(wrongErr, err)
}
