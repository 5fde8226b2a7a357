package simulation

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/storedamage"
)

// addMetadataFaults adds faults of index directories, within what the schedule has left of a site plus a drive.
func (s *schedule) addMetadataFaults() {
	if s.damagedSite != nil {
		s.addSiteMetadataFault(s.damagedSite)
		return
	}
	members := s.cluster.ListSite(s.random.IntN(cluster.SiteCount))
	switch s.random.IntN(8) {
	case 0, 1, 2:
		s.addOperator(quietDuration)
	case 3:
		s.unmountsAllIndexDisks = true
		s.addUnmountedDirectories(s.cluster.ListNodes()...)
	case 4:
		s.addSiteMetadataFault(members)
		s.addStoreDamage(choose(s.random, s.listOtherNodes(members)...))
	default:
		s.addStoreDamage(s.drawNode())
	}
}

func (s *schedule) addSiteMetadataFault(members []int) {
	order := s.random.Perm(len(members))
	first, second := members[order[0]], members[order[1]]
	switch s.random.IntN(8) {
	case 0:
		s.addRestore(members, s.drawOffset())
	case 1:
		s.addForeignDirectories(choose(s.random, members, []int{first})...)
	case 2:
		s.addUnmountedDirectories(choose(s.random, members, []int{first})...)
	case 3:
		s.addWrongDirectories([]int{first, second}, "swapped-nodes", func(index int) storedamage.Image {
			return s.copyIndexDirectory(first + second - index)
		})
	case 4:
		s.addWrongDirectories([]int{first}, "swapped-stores", func(index int) storedamage.Image {
			return swapStores(s.copyIndexDirectory(index))
		})
	default:
		s.addStoreDamage(first)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("FAILURE: %v", err)
	}
}

func copyIndexDirectory(t *testing.T, source *testcluster.Cluster, index int) storedamage.Image {
	image, err := storedamage.Read(source.CopyDisks(index).Index, source.Config.Nodes[index].IndexDirectory)
	requireNoError(t, err)
	return image
}

func (s *schedule) copyIndexDirectory(index int) storedamage.Image {
	return copyIndexDirectory(s.injector.t, s.cluster, index)
}

func (s *schedule) buildIndexDisk(index int, image storedamage.Image) testcluster.Disks {
	filesystem := s.cluster.NewEmptyDisks(index).Index
	requireNoError(s.injector.t, image.Write(filesystem, s.cluster.Config.Nodes[index].IndexDirectory))
	return testcluster.Disks{Index: filesystem}
}

func swapStores(image storedamage.Image) storedamage.Image {
	otherStores := map[string]string{node.IndexStoreDirectory: node.ControlStoreDirectory, node.ControlStoreDirectory: node.IndexStoreDirectory}
	swapped := make(storedamage.Image)
	for name, contents := range image {
		if store, rest, _ := strings.Cut(name, "/"); otherStores[store] != "" {
			name = otherStores[store] + "/" + rest
		}
		swapped[name] = contents
	}
	return swapped
}

// addStoreDamage damages a subset of the files on one index drive. Its replicas are then pushed to lead,
// to send snapshots, and to be moved.
func (s *schedule) addStoreDamage(index int) {
	s.suspectIndexDisks[index] = true
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	offset, downtime := drawDuration(s.random, 2*quietDuration, faultDuration*2/3), drawDuration(s.random, 0, time.Second)
	var olderImages []storedamage.Image
	for range 3 {
		s.add(drawDuration(s.random, 0, offset), func() { olderImages = append(olderImages, s.copyIndexDirectory(index)) },
			"copy the index directory of %s", s.formatNodes(index))
	}
	// After a power loss of all nodes, no peer has been running since before the damage.
	crashedNodes := choose(s.random, []int{index}, s.cluster.ListNodes())
	prefix := choose(s.random, "", node.IndexStoreDirectory+"/", node.IndexStoreDirectory+"/", node.ControlStoreDirectory+"/")
	s.add(offset, func() {
		s.injector.stopNodes(s.cluster.Crash, downtime, crashedNodes...)
		image, description := storedamage.Damage(random, s.copyIndexDirectory(index), olderImages, prefix)
		logEvent(s.injector.t, "damage: %s", description)
		s.replaceDisks(index, downtime, s.buildIndexDisk(index, image))
	}, "metadata fault store-damage: crash %s for %v, and damage files of %s", s.formatNodes(crashedNodes...), downtime, s.formatNodes(index))

	for pushOffset := offset + downtime; pushOffset < faultDuration; pushOffset += drawDuration(s.random, 50*time.Millisecond, time.Second) {
		s.add(pushOffset, func() { s.transferLeaderships(index) }, "offer every leadership to %s", s.formatNodes(index))
	}
	s.addVoterSwap(index, drawDuration(s.random, offset+downtime, faultDuration))
	s.addRangeMove(drawDuration(s.random, offset+downtime, faultDuration))
}

func (s *schedule) transferLeaderships(index int) {
	for _, other := range s.cluster.ListNodes() {
		if running := s.cluster.Node(other); running != nil {
			running.OfferLeaderships(s.cluster.Config.Nodes[index].ID())
		}
	}
}

// addVoterSwap gives a spare the votes of one node other than keptIndex, so that the leaders send snapshots.
func (s *schedule) addVoterSwap(keptIndex int, offset time.Duration) {
	site := s.cluster.ListNodeIDs(s.cluster.ListSite(s.random.IntN(cluster.SiteCount))...)
	site = slices.DeleteFunc(site, func(nodeID uint32) bool { return nodeID == s.cluster.Config.Nodes[keptIndex].ID() })
	swapVoter := func(voterIDs []uint32, isSpare func(nodeID uint32) bool) {
		position := slices.IndexFunc(voterIDs, func(nodeID uint32) bool { return slices.Contains(site, nodeID) })
		if spare := slices.IndexFunc(site, isSpare); spare >= 0 {
			voterIDs[position] = site[spare]
		}
	}
	s.addRequest(s.drawStorageNode(isAnyNode), offset, func(ctx context.Context, requester *node.Node) error {
		return requester.Control.ChangeMap(ctx, func(current *cluster.Map) (*clusterpb.MapUpdate, error) {
			var cellMembers []uint32
			for _, cell := range current.Cells {
				cellMembers = append(cellMembers, cell.NodeIds...)
			}
			header, cell := current.Header.CloneVT(), current.Cells[1].CloneVT()
			swapVoter(cell.NodeIds, func(nodeID uint32) bool { return !slices.Contains(cellMembers, nodeID) })
			swapVoter(header.ControlNodes, func(nodeID uint32) bool {
				return current.Nodes[nodeID].Roles.Control && !slices.Contains(header.ControlNodes, nodeID)
			})
			return &clusterpb.MapUpdate{Header: header, Cells: []*clusterpb.Cell{cell}}, nil
		})
	}, "swap a voter for a spare")
}

func (s *schedule) addRangeMove(offset time.Duration) {
	key := index.Key{BucketID: s.cluster.BucketID, Name: formatKey(s.random.IntN(overwrittenKeyCount))}
	s.addRequest(s.drawStorageNode(isAnyNode), offset, func(ctx context.Context, requester *node.Node) error {
		route, err := requester.Index.Locate(ctx, key)
		if err != nil {
			return err
		}
		for _, cell := range requester.Control.Map().Cells {
			if !slices.Contains(cell.NodeIds, route.LeaderNodeId) {
				return requester.Index.Move(ctx, key, cell.Id)
			}
		}
		return nil
	}, "move the range of %v to another cell", key)
}

// addRestore restarts the members at offset on copies of their disks that were made at one instant.
func (s *schedule) addRestore(members []int, offset time.Duration) {
	copies, downtime, includesDrives := make(map[int]testcluster.Disks), s.drawLength(), s.random.IntN(2) == 0
	for _, index := range members {
		s.suspectIndexDisks[index] = true
	}
	if includesDrives {
		s.restoredMachines = members
	}
	s.add(drawDuration(s.random, 0, offset), func() {
		for _, index := range members {
			copies[index] = s.cluster.CopyDisks(index)
		}
	}, "copy the disks of %s", s.formatNodes(members...))
	s.add(offset, func() {
		for index, disks := range copies {
			if !includesDrives {
				disks.Drives = nil
			}
			s.replaceDisks(index, downtime, disks)
		}
	}, "metadata fault restore: restore %s (data drives too: %v), down for %v", s.formatNodes(members...), includesDrives, downtime)
}

// replaceRemovedDrives follows the remedy of DRIVE_FAILED where a restore has brought back a drive that was
// destroyed, replaced and removed after the copy. The cluster never takes a removed drive back unasked.
func (s *simulation) replaceRemovedDrives() {
	if len(s.plan.restoredMachines) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	client := s.cluster.Node(0).Control
	status, _ := client.GetStatus(ctx) // The caller repeats this.
	for _, reported := range status.GetNodes() {
		index := slices.Index(s.cluster.ListNodeIDs(s.cluster.ListNodes()...), reported.Id)
		for driveIndex, report := range reported.LastHeartbeat.GetDrives() {
			if slices.Contains(s.plan.restoredMachines, index) && client.Map().Drives[report.Id].GetState() == clusterpb.Drive_REMOVED {
				logEvent(s.t, "replace the removed drive %s", report.Path)
				s.cluster.Disks(index).Drives[driveIndex].Empty()
			}
		}
	}
}

// addWrongDirectories restarts nodes on the index directories of buildImage. Later, the operator
// notices the mistake, and restarts them on their own.
func (s *schedule) addWrongDirectories(indexes []int, description string, buildImage func(index int) storedamage.Image) {
	ownDisks, offset, downtime := make(map[int]testcluster.Disks), s.drawOffset(), drawDuration(s.random, 0, time.Second)
	if len(indexes) < len(s.cluster.Config.Nodes) {
		for _, index := range indexes {
			s.suspectIndexDisks[index] = true // A vote can move to the store that the correction removes.
		}
	}
	s.add(offset, func() {
		// Crash does not end a graceful shutdown, and a copy from during one would be a rollback.
		for slices.ContainsFunc(indexes, func(index int) bool { return s.cluster.StoppingNode(index) != nil }) {
			time.Sleep(restartPollInterval)
		}
		s.injector.stopNodes(s.cluster.Crash, downtime, indexes...)
		wrongDisks := make(map[int]testcluster.Disks)
		for _, index := range indexes {
			ownDisks[index] = testcluster.Disks{Index: s.cluster.CopyDisks(index).Index}
			wrongDisks[index] = s.buildIndexDisk(index, buildImage(index))
		}
		for index, disks := range wrongDisks {
			s.replaceDisks(index, downtime, disks)
		}
	}, "metadata fault %s: restart %s after %v", description, s.formatNodes(indexes...), downtime)
	s.add(drawDuration(s.random, offset, faultDuration-restartPollInterval), func() {
		for index, disks := range ownDisks {
			s.replaceDisks(index, downtime, disks)
		}
	}, "restart %s on their own index directories", s.formatNodes(indexes...))
	s.events[len(s.events)-1].endsFault = true
}

func (s *schedule) addUnmountedDirectories(indexes ...int) {
	s.addWrongDirectories(indexes, "unmounted", func(int) storedamage.Image { return nil })
}

func (s *schedule) addForeignDirectories(indexes ...int) {
	s.needsForeignImages = true
	s.addWrongDirectories(indexes, "foreign", func(index int) storedamage.Image { return s.foreignImages[index] })
}

// buildForeignImages returns the index directories of another cluster with the same node names. It
// has replaced voters several times, so its descriptors look newer than those of a fresh cluster.
func buildForeignImages(t *testing.T, options testcluster.Options) map[int]storedamage.Image {
	options.Settings = map[string]string{"node_down_timeout": "3s", "voter_replacement_delay": "2s"}
	options.Log = io.Discard
	foreign := testcluster.New(t, options)
	for first := 0; first < 2*cluster.SiteCount; first += cluster.SiteCount {
		stopped := foreign.ListNodes()[first : first+cluster.SiteCount]
		foreign.Shutdown(stopped...)
		time.Sleep(5 * time.Second)
		foreign.Start(stopped...)
		time.Sleep(time.Second)
	}
	foreign.Shutdown(foreign.ListNodes()...)
	images := make(map[int]storedamage.Image)
	for _, index := range foreign.ListNodes() {
		images[index] = copyIndexDirectory(t, foreign, index)
	}
	return images
}
