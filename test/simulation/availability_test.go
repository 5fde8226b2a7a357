package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// maskedFaultDuration exceeds the default node_down_timeout, and the elections after it.
const maskedFaultDuration = 8 * time.Second

// describeOutage returns the interval from start until now, in which all gateways but failedNodes must keep P4.
func (s *simulation) describeOutage(start int64, failedNodes []int) history.Outage {
	outage := history.Outage{Start: start, End: s.workload.recorder.Now(), RequiresWrites: true}
	for _, index := range failedNodes {
		outage.FailedEndpoints = append(outage.FailedEndpoints, s.cluster.Config.Nodes[index].Name)
	}
	return outage
}

// findLeaderSite returns the site that leads control or the first range.
func (s *simulation) findLeaderSite(role config.Role) int {
	hosts, _ := listHosts(s.cluster, role)
	leaders, err := listLeaders(hosts)
	requireNoError(s.t, err)
	return s.findNodeIndex(leaders[0].LeaderNodeID) % cluster.SiteCount
}

func (s *simulation) listSiteIDs(site int) []uint32 {
	return s.cluster.ListNodeIDs(s.cluster.ListSite(site % cluster.SiteCount)...)
}

// maskedFault begins in or next to site, and returns the gateways that it may stop.
type maskedFault func(s *simulation, site int) (failedNodes []int)

func failLink(s *simulation, site int) []int {
	s.cluster.Network.Partition(s.listSiteIDs(site), s.listSiteIDs(site+1))
	return nil
}

func failLinkOneWay(s *simulation, site int) []int {
	s.cluster.Network.PartitionOneWay(s.listSiteIDs(site), s.listSiteIDs(site+1))
	return nil
}

// loseSiteAfterAnother crashes site when the next one has just returned from its own outage.
func loseSiteAfterAnother(s *simulation, site int) []int {
	earlier := s.cluster.ListSite((site + 1) % cluster.SiteCount)
	s.cluster.Crash(earlier...)
	s.workload.sendRequests(maskedFaultDuration)
	s.cluster.Start(earlier...)
	s.cluster.WaitUntilReady()
	s.waitUntil("every Raft group has nine voters", s.checkReplicaRedundancy)
	s.cluster.Crash(s.cluster.ListSite(site)...)
	return s.cluster.ListSite(site)
}

func loseSiteAndIndexDrive(s *simulation, site int) []int {
	voters := s.listCellVoters(1)
	voter := voters[slices.IndexFunc(voters, func(index int) bool { return index%cluster.SiteCount != site })]
	s.cluster.Crash(s.cluster.ListSite(site)...)
	s.cluster.WipeIndexDisks(voter)
	s.cluster.Start(voter)
	return append(s.cluster.ListSite(site), voter)
}

// stepClocks moves the clocks of site ahead, and those of the next one back.
func stepClocks(s *simulation, site int) []int {
	for distance, offset := range []time.Duration{400 * 24 * time.Hour, -time.Hour} {
		for _, index := range s.cluster.ListSite((site + distance) % cluster.SiteCount) {
			requireNoError(s.t, s.cluster.Node(index).SetFaults(node.Faults{ClockOffsetMs: offset.Milliseconds()}))
		}
	}
	return nil
}

// Each fault is checked against P4 from its first instant, and writes must be acknowledged in both halves of it.
func TestReadsAndWritesContinueDuringMaskedFaults(t *testing.T) {
	t.Parallel()
	faults := map[string]maskedFault{
		"link": failLink, "one-way link": failLinkOneWay, "second site": loseSiteAfterAnother, "site and index drive": loseSiteAndIndexDrive, "clocks": stepClocks,
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, max(1, *seedCount/4), func(t *testing.T, seed uint64) { runMaskedFault(t, seed, inject) })
		})
	}
}

func runMaskedFault(t *testing.T, seed uint64, inject maskedFault) {
	s := newSimulation(t, testcluster.Options{Seed: seed, SiteRTT: 20 * time.Millisecond})
	s.plan = &schedule{}
	s.workload.sendRequests(quietDuration)
	failedNodes := inject(s, (s.findLeaderSite(replicatedRoles[1-seed%2])+int(seed/4))%cluster.SiteCount)
	var options history.Options
	for range 2 {
		start := s.workload.recorder.Now()
		s.workload.sendRequests(maskedFaultDuration / 2)
		options.Outages = append(options.Outages, s.describeOutage(start, failedNodes))
	}
	s.checkHistory(options)
}
