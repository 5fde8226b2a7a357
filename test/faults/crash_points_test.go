package faults

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	faultpoint "github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/node"
)

var crashPoints = slices.Concat(repack.FaultPoints, gc.FaultPoints)

// Each point is set on one site, so the gateways of the other two must keep P4.
func TestCrashAtEveryRepackAndCollectionPoint(t *testing.T) {
	skipUnlessFullSize(t)
	c := startCluster(t, newScheduleSettings())
	running := c.startLoad(newScheduleWorkload(), schedulePutRate)
	for index, point := range crashPoints {
		members := c.selectSite(index % siteCount)
		endOutage := c.beginOutage(members, false)
		c.setCrashPoint(members, point)
		c.waitUntil(convergenceTimeout, func() error {
			if !slices.ContainsFunc(members, func(m *member) bool { return m.isSilent.Load() }) {
				return fmt.Errorf("none of %v has reached %s", listNames(members), point)
			}
			return nil
		})
		time.Sleep(time.Second)
		endOutage()
		c.removeCrashPoint(members)
		c.waitUntilReady(members...)
	}
	c.verifyRecovery(running)
}

func (s *schedule) newCrashAtPoint() fault {
	site := s.random.IntN(siteCount)
	members := s.selectSite(site)
	point := chooseOne(s.random, crashPoints)
	return fault{description: fmt.Sprintf("crash %v at %s", listNames(members), point),
		stoppedNodes: members, isMasked: site == s.targetSite, failedGateways: members,
		inject: func() { s.setCrashPoint(members, point) }, end: func() { s.removeCrashPoint(members) }}
}

// setCrashPoint makes each of the nodes kill itself when it reaches point.
func (c *testCluster) setCrashPoint(members []*member, point faultpoint.Point) {
	c.updateFaults(members, func(m *member, faults *node.Faults) {
		c.expectedExits.Store(m.Name, m)
		faults.CrashPoint = point
	})
}

// removeCrashPoint restarts the nodes that have crashed, and requires that they did so at their point.
func (c *testCluster) removeCrashPoint(members []*member) {
	for _, m := range members {
		point := m.faults.CrashPoint
		m.faults.CrashPoint = ""
		c.waitUntil(recoveryTimeout, func() error {
			if m.isSilent.Load() {
				return nil
			}
			return c.SetFaults(context.Background(), m.Name, m.faults)
		})
		c.expectedExits.Delete(m.Name)
		if !m.isSilent.Load() {
			continue
		}
		c.WaitForExit(m.Name)
		log, err := os.ReadFile(c.LogPath(m.Name))
		c.requireSuccess(err)
		if bytes.LastIndex(log, []byte("crash_point="+point)) <= bytes.LastIndex(log, []byte("node started")) {
			c.t.Errorf("node %s exited before it reached %s", m.Name, point)
		}
		c.logEvent("restart %s, which crashed at %s", m.Name, point)
		m.faults = node.Faults{}
		c.startNodes(m)
	}
}
