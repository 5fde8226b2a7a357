package faults

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/node"
)

// fault is one failure of a schedule.
type fault struct {
	description string
	inject      func()
	// end is nil for a fault that only does permanent damage.
	end func()
	// stoppedNodes lists the nodes that the fault kills or pauses.
	stoppedNodes []*member
	// isMasked is true if, with no other fault, all gateways but failedGateways must keep P4.
	isMasked       bool
	failedGateways []*member
	// mayRefuseWrites is true if the fault can leave no durable placement for a PUT.
	mayRefuseWrites bool
}

func (s *schedule) listFaultConstructors() []func() fault {
	return []func() fault{
		s.newKill, s.newKill, s.newPause, s.newPause, s.newPartition, s.newPartition, s.newOneWayPartition, s.newSiteLinkFailure,
		s.newSiteOutage, s.newSiteOutage, s.newRollingRestart, s.newClockJump,
		s.newSlowDrives, s.newFullDrives, s.newCorruptDrive, s.newDeletedDrive, s.newRolledBackDrive, s.newIndexDamage, s.newIndexDamage,
		s.newStoreDamage, s.newStoreDamage, s.newWrongDirectories, s.newWrongDirectories, s.newSiteRestore,
	}
}

// chooseNodes returns one node, a few, or all. The cluster must mask the failure of one node of the target site;
// one elsewhere adds to the permanent damage, and can exceed a site plus a drive.
func (s *schedule) chooseNodes(maximumCount int) (members []*member, isMasked bool) {
	count := min([]int{1, 1, 1, 2, 3, 5, len(s.members)}[s.random.IntN(7)], maximumCount)
	for _, index := range s.random.Perm(len(s.members))[:count] {
		members = append(members, s.members[index])
	}
	return members, count == 1 && members[0].site == s.targetSite
}

func (s *schedule) killNodes(members []*member, isMasked bool) fault {
	return fault{description: fmt.Sprint("SIGKILL ", listNames(members)), stoppedNodes: members, isMasked: isMasked, failedGateways: members,
		inject: func() { s.stopNodes(syscall.SIGKILL, members...) }, end: func() { s.startNodes(members...) }}
}

func (s *schedule) pauseNodes(members []*member, isMasked bool) fault {
	return fault{description: fmt.Sprint("SIGSTOP ", listNames(members)), stoppedNodes: members, isMasked: isMasked, failedGateways: members,
		inject: func() { s.signalNodes(syscall.SIGSTOP, members...) }, end: func() { s.signalNodes(syscall.SIGCONT, members...) }}
}

// partitionNodes blocks traffic from senders to receivers, and in the other direction too if isSymmetric.
func (s *schedule) partitionNodes(senders, receivers []*member, isSymmetric bool) fault {
	return fault{
		description: fmt.Sprintf("partition %v from %v, symmetric=%t", listNames(senders), listNames(receivers), isSymmetric),
		inject: func() {
			if s.blockTraffic(senders, receivers); isSymmetric {
				s.blockTraffic(receivers, senders)
			}
		},
		end: func() { s.updateFaults(s.members, func(_ *member, faults *node.Faults) { faults.BlockedPeers = nil }) },
	}
}

func (s *schedule) isolateNodes(members []*member, isMasked bool) fault {
	isolation := s.partitionNodes(members, s.selectOthers(members), true)
	isolation.isMasked, isolation.failedGateways = isMasked, members
	return isolation
}

func (s *schedule) newKill() fault      { return s.killNodes(s.chooseNodes(len(s.members))) }
func (s *schedule) newPause() fault     { return s.pauseNodes(s.chooseNodes(len(s.members))) }
func (s *schedule) newPartition() fault { return s.isolateNodes(s.chooseNodes(len(s.members) / 2)) }

func (s *schedule) newOneWayPartition() fault {
	members, isMasked := s.chooseNodes(len(s.members) / 2)
	sides := [][]*member{members, s.selectOthers(members)}
	sender := s.random.IntN(2)
	partition := s.partitionNodes(sides[sender], sides[1-sender], false)
	partition.isMasked, partition.failedGateways = isMasked, members
	return partition
}

// newSiteLinkFailure separates two sites that both reach the third.
func (s *schedule) newSiteLinkFailure() fault {
	site := s.random.IntN(siteCount)
	return s.partitionNodes(s.selectSite(site), s.selectSite((site+1)%siteCount), s.random.IntN(2) == 0)
}

func (s *schedule) newSiteOutage() fault {
	site := chooseOne(s.random, []int{s.targetSite, s.random.IntN(siteCount)})
	return chooseOne(s.random, []func([]*member, bool) fault{s.killNodes, s.pauseNodes, s.isolateNodes})(s.selectSite(site), site == s.targetSite)
}

// listFaultsOfRepairedCluster returns the faults that must be masked only while no damage of the target site remains.
func (s *schedule) listFaultsOfRepairedCluster() []fault {
	linkFailure := s.newSiteLinkFailure()
	linkFailure.isMasked = true
	otherSite := s.selectSite((s.targetSite + 1 + s.random.IntN(siteCount-1)) % siteCount)
	return []fault{linkFailure, chooseOne(s.random, []func([]*member, bool) fault{s.killNodes, s.pauseNodes, s.isolateNodes})(otherSite, true)}
}

// newRollingRestart claims all nodes, so that it is the only fault that stops any.
func (s *schedule) newRollingRestart() fault {
	members := s.selectSite(s.random.IntN(siteCount))
	return fault{description: fmt.Sprint("rolling restart of ", listNames(members)), stoppedNodes: s.members, isMasked: members[0].site == s.targetSite,
		failedGateways: members, inject: func() {
			for _, m := range members {
				s.stopNodes(syscall.SIGINT, m)
				s.startNodes(m)
				time.Sleep(2 * time.Second)
			}
		}}
}

func (s *schedule) newClockJump() fault {
	members, _ := s.chooseNodes(len(s.members))
	offset := chooseOne(s.random, []time.Duration{10 * time.Second, 10 * time.Minute, 400 * 24 * time.Hour}) * time.Duration(1-2*s.random.IntN(2))
	if len(members) > 1 && offset.Abs() < time.Minute { // They may be most of the nodes of two sites, whose small steps the cluster time follows.
		s.modelWorkload.AllowClockError(offset.Abs())
	}
	setOffset := func(offset time.Duration) {
		s.updateFaults(members, func(_ *member, faults *node.Faults) { faults.ClockOffsetMs = offset.Milliseconds() })
	}
	return fault{description: fmt.Sprintf("clock of %v jumps by %s", listNames(members), offset), isMasked: true,
		inject: func() { setOffset(offset) }, end: func() { setOffset(0) }}
}

// impairDrives applies driveFault to every drive of the nodes.
func (s *schedule) impairDrives(members []*member, driveFault node.DriveFault, isMasked bool) fault {
	return fault{
		description: fmt.Sprintf("drives of %v get %+v", listNames(members), driveFault), isMasked: isMasked,
		inject: func() {
			s.updateFaults(members, func(m *member, faults *node.Faults) {
				faults.Drives = map[string]node.DriveFault{}
				for _, directory := range m.Drives {
					faults.Drives[directory] = driveFault
				}
			})
		},
		end: func() { s.updateFaults(members, func(_ *member, faults *node.Faults) { faults.Drives = nil }) },
	}
}

func (s *schedule) newSlowDrives() fault {
	members, isMasked := s.chooseNodes(3)
	return s.impairDrives(members, node.DriveFault{SeekTimeMs: chooseOne(s.random, []int64{10, 200, 5000}), BytesPerSecond: 20e6}, isMasked)
}

func (s *schedule) newFullDrives() fault {
	members, _ := s.chooseNodes(len(s.members))
	full := s.impairDrives(members, node.DriveFault{IsFull: true}, true)
	full.mayRefuseWrites = len(members) > 1
	return full
}

func (s *schedule) chooseExpendableDrive() dataDrive {
	return chooseOne(s.random, []dataDrive{s.extraDrive, s.chooseDrive(s.selectSite(s.targetSite)), s.chooseDrive(s.selectSite(s.targetSite))})
}

func (s *schedule) newCorruptDrive() fault {
	target, seed := s.chooseExpendableDrive(), s.random.Uint64()
	return fault{description: "damage every shard file of " + target.directory, isMasked: true, inject: func() {
		s.damageFiles(seed, listFiles(target.directory, "/shards/"), flipBits, flipBits, misdirectBlock, truncateFile, removeFile)
	}}
}

// newDeletedDrive removes a drive from a running node, and later mounts an empty one in its place.
func (s *schedule) newDeletedDrive() fault {
	target := s.chooseExpendableDrive()
	return fault{description: "delete " + target.directory, isMasked: true,
		inject: func() { s.destroyDirectory(target.directory) }, end: func() { s.requireSuccess(os.MkdirAll(target.directory, 0o700)) }}
}

// rollBackDirectory copies a directory, and at the end restarts its node on the copy.
func (s *schedule) rollBackDirectory(owner *member, directory string) fault {
	var rollBack func()
	return fault{description: "roll back " + directory, stoppedNodes: []*member{owner},
		inject: func() { rollBack = s.copyDirectories(owner, directory) },
		end: func() {
			s.stopNodes(syscall.SIGKILL, owner)
			rollBack()
			s.startNodes(owner)
		}}
}

func (s *schedule) newRolledBackDrive() fault {
	target := s.chooseExpendableDrive()
	return s.rollBackDirectory(target.owner, target.directory)
}

// newIndexDamage rolls back, empties or corrupts the index and control stores of a node of the target site.
func (s *schedule) newIndexDamage() fault {
	target, seed := chooseOne(s.random, s.selectSite(s.targetSite)), s.random.Uint64()
	if s.random.IntN(3) == 0 {
		return s.rollBackDirectory(target, target.IndexDirectory)
	}
	damage := s.killNodes([]*member{target}, true)
	restart := damage.end
	switch seed % 3 {
	case 0:
		damage.description += " and corrupt its index tables"
		damage.end = func() {
			s.damageFiles(seed, listFiles(target.IndexDirectory, ".sst"), flipBits)
			restart()
		}
	default:
		damage.description += " and empty its index directory"
		damage.end = func() {
			s.emptyDirectory(target.IndexDirectory)
			restart()
		}
	}
	return damage
}
