package simulation

import (
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/drive/drivefs"
	"github.com/tristore/tristore/internal/testcluster"
)

// addDataLoss destroys synced bytes in part or all of one site, and on one drive of another site.
func (s *schedule) addDataLoss() {
	members := s.cluster.ListSite(s.random.IntN(cluster.SiteCount))
	s.damagedSite = members
	offset := s.drawOffset()
	if s.random.IntN(3) == 0 {
		for _, index := range members {
			s.addDiskReplacement(index, offset, s.cluster.NewEmptyDisks(index), "every disk")
		}
	} else {
		for _, index := range members {
			switch s.random.IntN(8) {
			case 0, 1:
				s.addDiskReplacement(index, s.drawOffset(), testcluster.Disks{Index: s.cluster.NewEmptyDisks(index).Index}, "the index disk")
			case 2:
				s.addIndexRot(index)
			}
			for driveIndex := range s.cluster.Config.Nodes[index].Drives {
				if s.random.IntN(4) == 0 {
					s.addDriveDamage(index, driveIndex, s.drawOffset())
				}
			}
		}
	}

	index := s.drawStorageNode(func(index int) bool { return !slices.Contains(members, index) })
	driveIndex := s.random.IntN(len(s.cluster.Config.Nodes[index].Drives))
	offset = choose(s.random, offset, s.drawOffset())
	switch s.random.IntN(4) {
	case 0:
		s.addDriveDamage(index, driveIndex, offset)
	case 1:
		s.addDiskReplacement(index, offset, testcluster.Disks{Index: s.cluster.NewEmptyDisks(index).Index}, "the index disk")
	case 2:
		s.suspectIndexDisks[index] = true
		s.addRollback(index, offset, "the index disk", func(copied testcluster.Disks) testcluster.Disks {
			return testcluster.Disks{Index: copied.Index}
		})
	case 3:
		s.addRollback(index, offset, "one drive", func(copied testcluster.Disks) testcluster.Disks {
			selected := testcluster.Disks{Drives: make([]*drivefs.Memory, len(copied.Drives))}
			selected.Drives[driveIndex] = copied.Drives[driveIndex]
			return selected
		})
	}
}

func (s *schedule) replaceDisks(index int, downtime time.Duration, disks testcluster.Disks) {
	s.injector.stopNodes(func(...int) { s.cluster.ReplaceDisks(index, disks) }, downtime, index)
}

func (s *schedule) addDiskReplacement(index int, offset time.Duration, disks testcluster.Disks, description string) {
	if disks.Index != nil {
		s.suspectIndexDisks[index] = true
	}
	downtime := s.drawLength()
	s.add(offset, func() { s.replaceDisks(index, downtime, disks) }, "wipe %s of %s, down for %v", description, s.formatNodes(index), downtime)
}

// addRollback restarts a node at offset on an earlier copy of the disks that selectDisks keeps.
func (s *schedule) addRollback(index int, offset time.Duration, description string, selectDisks func(testcluster.Disks) testcluster.Disks) {
	var copied testcluster.Disks
	downtime := s.drawLength()
	s.add(drawDuration(s.random, 0, offset), func() { copied = s.cluster.CopyDisks(index) }, "copy the disks of %s", s.formatNodes(index))
	s.add(offset, func() { s.replaceDisks(index, downtime, selectDisks(copied)) },
		"roll back %s of %s, down for %v", description, s.formatNodes(index), downtime)
}

// addIndexRot flips one bit in every table of a node's index and control stores.
func (s *schedule) addIndexRot(index int) {
	s.suspectIndexDisks[index] = true
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	s.add(s.drawOffset(), func() {
		filesystem := s.cluster.Disks(index).Index
		for name := range s.copyIndexDirectory(index) {
			if path.Ext(name) == ".sst" {
				_ = flipBit(filesystem, path.Join(s.cluster.Config.Nodes[index].IndexDirectory, name), random) // fails if a compaction deleted the table
			}
		}
	}, "flip bits in the tables on the index disk of %s", s.formatNodes(index))
}

func flipBit(filesystem vfs.FS, name string, random *rand.Rand) error {
	info, err := filesystem.Stat(name)
	if err != nil || info.Size() == 0 {
		return err
	}
	file, err := filesystem.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	value, offset := []byte{0}, random.Int64N(info.Size())
	if _, err := file.ReadAt(value, offset); err != nil {
		return err
	}
	if _, err := file.WriteAt([]byte{value[0] ^ 1}, offset); err != nil {
		return err
	}
	return file.Sync()
}

// addDriveDamage empties a drive under its running node, or damages about half of its shard files.
func (s *schedule) addDriveDamage(index, driveIndex int, offset time.Duration) {
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	isEmptied := s.random.IntN(2) == 0
	s.add(offset, func() {
		filesystem := s.cluster.Disks(index).Drives[driveIndex]
		if isEmptied {
			filesystem.Empty()
			return
		}
		for _, file := range listShardFiles(filesystem) {
			if file.Size > 0 && random.IntN(2) == 0 {
				_ = damageFile(filesystem, file, random) // fails if the node deleted the file, or under injected errors
			}
		}
	}, "damage drive %d of %s (emptied: %v)", driveIndex+1, s.formatNodes(index), isEmptied)
}

func listShardFiles(filesystem *drivefs.Memory) []drivefs.Entry {
	shardsDirectory, _, _ := strings.Cut(drive.ShardFilePath(0, 0), "/")
	return slices.DeleteFunc(filesystem.ListFiles(), func(file drivefs.Entry) bool { return !strings.HasPrefix(file.Name, shardsDirectory+"/") })
}

// damageFile flips a bit, deletes the file, truncates it, or overwrites a block with another.
func damageFile(filesystem *drivefs.Memory, entry drivefs.Entry, random *rand.Rand) error {
	// The rest of a file is mostly preallocated space.
	const writtenBlockCount = 16
	drawBlockOffset := func() int64 {
		return drive.BlockSize * random.Int64N(min(max(entry.Size/drive.BlockSize, 1), choose[int64](random, 1, writtenBlockCount)))
	}
	kind := random.IntN(5)
	if kind < 2 {
		return filesystem.FlipBit(entry.Name, drawBlockOffset()+random.Int64N(drive.BlockSize))
	} else if kind == 2 {
		return filesystem.Remove(entry.Name)
	}
	file, err := filesystem.Open(entry.Name, drivefs.ModeWrite)
	if err != nil {
		return err
	}
	defer file.Close()
	if kind == 3 {
		return file.Truncate(drawBlockOffset())
	}
	block := make([]byte, drive.BlockSize)
	if _, err := file.ReadAt(block, drawBlockOffset()); err != nil {
		return err
	}
	return file.WriteAt([][]byte{block}, drawBlockOffset())
}
