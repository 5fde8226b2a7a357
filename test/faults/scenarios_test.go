package faults

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/node"
)

// countSplits returns the numbers of index splits and ranges, from the logs of all nodes. One split can create many ranges.
func (c *testCluster) countSplits() (splitCount, rangeCount int) {
	splitPattern := regexp.MustCompile(`index range split.* range_count=(\d+)`)
	rangeCount = 1
	for _, m := range c.members {
		log, err := os.ReadFile(c.LogPath(m.Name))
		c.requireSuccess(err)
		for _, match := range splitPattern.FindAllStringSubmatch(string(log), -1) {
			childCount, err := strconv.Atoi(match[1])
			c.requireSuccess(err)
			splitCount, rangeCount = splitCount+1, rangeCount+childCount-1
		}
	}
	return splitCount, rangeCount
}

// startScenario starts a cluster and a load of five times the range write limit, and returns once the index has split under it.
func startScenario(t *testing.T, putRate int) (*testCluster, *load) {
	c := startCluster(t, map[string]string{"range_write_limit": fmt.Sprint(putRate / 5), "disable_presplit": "true"})
	specification := newWorkload()
	specification.PageSize = chooseSize(50, 1000)
	specification.Mix[history.List] = chooseSize(2, 0.2)
	running := c.startLoad(specification, float64(putRate))
	c.waitUntil(recoveryTimeout, func() error {
		if splitCount, _ := c.countSplits(); splitCount == 0 {
			return fmt.Errorf("no split at %d PUT/s", putRate)
		}
		return nil
	})
	time.Sleep(chooseSize(time.Second, 10*time.Second))
	return c, running
}

func TestHotPrefixSplitsUnderLoad(t *testing.T) {
	c, running := startScenario(t, chooseSize(200, 20_000))
	figures := running.stop()
	c.verifyHistory()
	if _, rangeCount := c.countSplits(); *fullSize && (figures.Total.SuccessCount != figures.Total.OfferedCount || rangeCount < 5) {
		t.Errorf("%d of %d requests succeeded on %d ranges, expected all on at least 5", figures.Total.SuccessCount, figures.Total.OfferedCount, rangeCount)
	}
}

// One multi-way split can absorb a step in the load. Each new date needs another one.
func TestHotPrefixSplitsAgainOnEachDate(t *testing.T) {
	skipUnlessFullSize(t)
	c := startCluster(t, map[string]string{"range_write_limit": "400", "disable_presplit": "true"})
	specification := newWorkload()
	specification.DateChangeInterval = 6 * time.Second
	running := c.startLoad(specification, 2_000)
	time.Sleep(3 * specification.DateChangeInterval)
	total := running.stop().Total
	c.verifyHistory()
	if splitCount, rangeCount := c.countSplits(); total.SuccessCount != total.OfferedCount || splitCount < 3 || rangeCount < 13 {
		t.Errorf("%d of %d requests succeeded, with %d splits into %d ranges; expected all, with at least 3 splits into 13 ranges",
			total.SuccessCount, total.OfferedCount, splitCount, rangeCount)
	}
}

func TestKillAllNodesUnderLoad(t *testing.T) {
	c, running := startScenario(t, chooseSize(200, 10_000))
	c.stopNodes(syscall.SIGKILL, c.members...)
	c.startNodes(c.members...)
	c.waitUntilReady(c.members...)
	time.Sleep(chooseSize(0, 5*time.Second))
	running.stop()
	c.verifyHistory()
}

func TestKillAllNodesAndRestartTwoSites(t *testing.T) {
	c, running := startScenario(t, chooseSize(200, 10_000))
	c.stopNodes(syscall.SIGKILL, c.members...)
	running.stop()
	c.startNodes(c.selectOthers(c.selectSite(0))...)
	c.runPrintedAttestation()
	c.verifyHistory()
}

// Every voter is required for the quorum, so the load continues only if the witnesses confirm each one.
func TestVotersRestartWhileASiteAndAVoterAreDown(t *testing.T) {
	c, running := startScenario(t, chooseSize(200, 2_000))
	c.stopNodes(syscall.SIGKILL, append(c.selectSite(2), c.selectSite(1)[0])...)
	for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[:chooseSize(1, 2)] {
		time.Sleep(5 * time.Second) // The stores choose their witnesses.
		voter := c.selectSite(index)[1]
		c.stopNodes(signal, voter)
		c.startNodes(voter)
		c.waitUntilReady(voter)
	}
	running.stop()
	c.verifyHistory()
}

// chooseFullest returns the candidate with the most bytes in the files that getDirectory and pattern select.
func chooseFullest[T any](candidates []T, getDirectory func(T) string, pattern string) T {
	return slices.MaxFunc(candidates, func(a, b T) int {
		return cmp.Compare(measureDirectory(getDirectory(a), pattern), measureDirectory(getDirectory(b), pattern))
	})
}

// loseSiteAndDataDrive kills a site and destroys the fullest data drive of the next one.
func (c *testCluster) loseSiteAndDataDrive(site int) {
	var drives []string
	for _, m := range c.selectSite((site + 1) % siteCount) {
		drives = append(drives, m.Drives...)
	}
	drive := chooseFullest(drives, func(drive string) string { return drive }, "shards")
	c.logEvent("kill site %d and destroy %s", site+1, drive)
	c.stopNodes(syscall.SIGKILL, c.selectSite(site)...)
	c.destroyDirectory(drive)
}

// observeOutage keeps the load running, and at full size checks P4 on the gateways other than those of failed.
func (c *testCluster) observeOutage(failed []*member) {
	if *fullSize {
		defer c.beginOutage(failed, false)()
	}
	time.Sleep(chooseSize(2*time.Second, 15*time.Second))
}

func TestLoseSiteAndDataDrive(t *testing.T) {
	c, running := startScenario(t, chooseSize(200, 5_000))
	c.loseSiteAndDataDrive(0)
	c.observeOutage(c.selectSite(0))
	running.stop()
	c.verifyHistory()
}

func TestLoseSiteAndIndexDrive(t *testing.T) {
	c, running := startScenario(t, chooseSize(200, 5_000))
	// The store with the most bytes is a voter, not a spare.
	voter := chooseFullest(c.selectSite(1), func(m *member) string { return m.IndexDirectory }, "/index/")
	failed := append(c.selectSite(0), voter)
	c.logEvent("kill site 1, and restart %s with an empty index directory", voter.Name)
	c.stopNodes(syscall.SIGKILL, failed...)
	c.emptyDirectory(voter.IndexDirectory)
	c.startNodes(voter)
	c.observeOutage(failed)
	running.stop()
	c.verifyHistory()
}

// countOperations returns how many of the cluster's recorded operations started in [start, end) and satisfy include.
func (c *testCluster) countOperations(start, end time.Time, include func(*history.Operation) bool) (count int) {
	for _, recorded := range c.histories {
		for index := range recorded.Operations {
			if operation := &recorded.Operations[index]; operation.Start >= start.UnixNano() && operation.Start < end.UnixNano() && include(operation) {
				count++
			}
		}
	}
	return count
}

func isAcknowledgedMutation(operation *history.Operation) bool {
	return operation.Kind.IsMutation() && operation.Outcome == history.OK
}

func skipUnlessFullSize(t *testing.T) {
	if !*fullSize {
		t.Skip("enable with -faults.full")
	}
}

// The first site returns only after the second is gone, so nothing written in the outage was re-encoded.
func TestWritesOfAnOutageSurviveAnotherSiteAndDrive(t *testing.T) {
	skipUnlessFullSize(t)
	c, running := startScenario(t, 2_000)
	c.stopNodes(syscall.SIGKILL, c.selectSite(0)...)
	start := time.Now()
	c.observeOutage(c.selectSite(0))
	time.Sleep(5 * time.Second) // The second fault must not hit requests that are checked against P4.
	c.loseSiteAndDataDrive(1)
	running.stop()
	if c.countOperations(start, time.Now(), isAcknowledgedMutation) == 0 {
		t.Error("no write was acknowledged during the outage")
	}
	c.startNodes(c.selectSite(0)...)
	c.runPrintedAttestation()
	c.verifyHistory()
}

// Package simulation checks the same faults by default, in virtual time.
func TestFailedLinkWrongClocksAndSuccessiveOutagesAreMasked(t *testing.T) {
	skipUnlessFullSize(t)
	c, running := startScenario(t, 500)
	s := &schedule{testCluster: c}
	setClocks := func(offset time.Duration) {
		c.updateFaults(c.selectOthers(c.selectSite(2)), func(_ *member, faults *node.Faults) { faults.ClockOffsetMs = offset.Milliseconds() })
	}
	for _, injected := range []fault{
		s.partitionNodes(c.selectSite(0), c.selectSite(1), true), s.partitionNodes(c.selectSite(1), c.selectSite(2), false),
		{description: "step the clocks of two sites", inject: func() { setClocks(time.Hour) }, end: func() { setClocks(0) }},
		s.killNodes(c.selectSite(0), true), s.killNodes(c.selectSite(1), true),
	} {
		c.logEvent("inject: %s", injected.description)
		endOutage := c.beginOutage(injected.failedGateways, false)
		injected.inject()
		time.Sleep(10 * time.Second)
		endOutage()
		injected.end()
		c.waitUntilReady(c.members...)
		time.Sleep(5 * time.Second) // The next fault must not hit requests that are checked against P4.
	}
	running.stop()
	c.verifyHistory()
}

func TestOneSiteAcknowledgesNoWrite(t *testing.T) {
	skipUnlessFullSize(t)
	c, running := startScenario(t, 500)
	failed := c.selectOthers(c.selectSite(0))
	c.stopNodes(syscall.SIGKILL, failed...)
	start := time.Now()
	time.Sleep(10 * time.Second)
	running.stop()
	offeredCount := c.countOperations(start, time.Now(), func(operation *history.Operation) bool { return operation.Kind.IsMutation() })
	if count := c.countOperations(start, time.Now(), isAcknowledgedMutation); count > 0 || offeredCount == 0 {
		t.Errorf("one site acknowledged %d of %d writes, expected none of some", count, offeredCount)
	}
	c.startNodes(failed...)
	c.verifyHistory()
}

func TestRollingRestartFailsNoRequestOnOtherGateways(t *testing.T) {
	skipUnlessFullSize(t)
	c, running := startScenario(t, 2_000)
	var times []time.Time
	for _, m := range c.members {
		times = append(times, time.Now())
		c.stopNodes(syscall.SIGINT, m)
		c.startNodes(m)
		c.waitUntilReady(m)
		time.Sleep(time.Second)
	}
	times = append(times, time.Now())
	running.stop()
	for index, m := range c.members {
		// A request that is in flight when the next node stops may be one of that node's.
		failedCount := c.countOperations(times[index], times[index+1], func(operation *history.Operation) bool {
			isExempt := int(operation.Endpoint) == index || (int(operation.Endpoint) == index+1 && operation.End >= times[index+1].UnixNano())
			return !operation.Outcome.IsSuccess() && !isExempt
		})
		if failedCount > 0 {
			t.Errorf("%d requests failed on other gateways while %s restarted", failedCount, m.Name)
		}
	}
	c.verifyHistory()
}
