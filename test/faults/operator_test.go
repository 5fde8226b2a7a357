package faults

import (
	"context"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/placement"
	"github.com/tristore/tristore/test/operator"
)

// machines implements operator.Machines.
type machines struct{ *testCluster }

func (m machines) StopNode(index int) {
	if m.members[index].running {
		m.stopNodes(syscall.SIGKILL, m.members[index])
	}
}

func (m machines) StartNode(index int) { m.startNodes(m.members[index]) }

func (m machines) EmptyIndexDirectory(index int) { m.emptyDirectory(m.members[index].IndexDirectory) }

func (m machines) EmptyDrive(index, driveIndex int) {
	m.emptyDirectory(m.members[index].Drives[driveIndex])
}

// destroyMachineAndDrive restarts target on empty drives, and empties drive under its running node.
func (c *testCluster) destroyMachineAndDrive(target *member, drive string) {
	c.logEvent("empty every drive of %s, and %s", target.Name, drive)
	c.restartNodes([]*member{target}, func() {
		for _, directory := range append([]string{target.IndexDirectory, drive}, target.Drives...) {
			c.emptyDirectory(directory)
		}
	})
}

// runOperator does whatever the guards approve for the given time, and then takes every node back.
func (c *testCluster) runOperator(seed uint64, duration time.Duration) {
	actor := operator.Operator{
		Nodes: c.Config.Nodes, Machines: machines{c}, NewClient: c.newAdminClient, Random: rand.New(rand.NewPCG(seed, 0)), Logf: c.logEvent,
	}
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		actor.Act()
	}
	c.waitUntil(recoveryTimeout, actor.Finish)
}

// watchHealth checks the reported health against the injected faults, until the test ends.
func (c *testCluster) watchHealth() {
	// The timeout is twice the default node_down_timeout.
	oracle := operator.HealthOracle{NewClient: c.newAdminClient, GetTruth: c.getTruth, DetectionTimeout: 10 * time.Second}
	ctx, cancel := context.WithCancel(c.t.Context())
	var done sync.WaitGroup
	done.Go(func() {
		checkedCount, err := oracle.Run(ctx)
		if err != nil {
			c.t.Error(err)
		}
		c.logEvent("%d statuses agreed with the injected faults", checkedCount)
	})
	c.t.Cleanup(func() {
		cancel()
		done.Wait()
	})
}

func (c *testCluster) getTruth() operator.Truth {
	var truth operator.Truth
	var usableCounts [siteCount]int
	for _, m := range c.members {
		if m.isSilent.Load() || m.hasForeignStores.Load() {
			truth.Impairment += m.Name + " is stopped, paused, or on another node's directory; "
		} else {
			usableCounts[m.site]++
		}
	}
	for _, count := range usableCounts {
		truth.IndexVoterCount += min(count, placement.VotersPerSite)
	}
	truth.ControlVoterCount = truth.IndexVoterCount
	return truth
}
