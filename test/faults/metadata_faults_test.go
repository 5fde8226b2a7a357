package faults

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/test/storedamage"
)

// readIndexDirectory copies the index directory of a stopped node.
func (c *testCluster) readIndexDirectory(m *member) storedamage.Image {
	image, err := storedamage.Read(vfs.Default, m.IndexDirectory)
	c.requireSuccess(err)
	return image
}

func (c *testCluster) writeIndexDirectory(m *member, image storedamage.Image) {
	c.requireSuccess(image.Write(vfs.Default, m.IndexDirectory))
}

// restartNodes kills the nodes, calls change, and starts them.
func (c *testCluster) restartNodes(members []*member, change func()) {
	c.stopNodes(syscall.SIGKILL, members...)
	change()
	c.startNodes(members...)
}

// pushLeaderships offers every leadership to target for a few seconds.
func (c *testCluster) pushLeaderships(target *member) {
	for range 10 {
		for _, m := range c.selectMembers(func(m *member) bool { return !m.isSilent.Load() }) {
			faults := m.faults
			faults.LeadershipTarget = target.Name
			_ = c.SetFaults(c.t.Context(), m.Name, faults) // A node that is starting leads nothing.
		}
		time.Sleep(300 * time.Millisecond)
	}
}

// damageStores damages a subset of the files on target's index drive. Its replicas are then pushed to
// lead, and to send snapshots to recipient, whose index directory is emptied.
func (c *testCluster) damageStores(target, recipient *member, damage func(current storedamage.Image, older []storedamage.Image) (storedamage.Image, string)) {
	var olderImages []storedamage.Image
	for range 2 { // Each restart flushes the stores and starts new WALs.
		c.restartNodes([]*member{target}, func() { olderImages = append(olderImages, c.readIndexDirectory(target)) })
		time.Sleep(3 * time.Second)
	}
	c.restartNodes([]*member{target}, func() {
		image, description := damage(c.readIndexDirectory(target), olderImages)
		c.logEvent("damage on %s: %s", target.Name, description)
		c.writeIndexDirectory(target, image)
	})
	c.pushLeaderships(target)
	c.restartNodes([]*member{recipient}, func() { c.emptyDirectory(recipient.IndexDirectory) })
	c.pushLeaderships(target)
}

// useWrongDirectories restarts the members on the images of buildImage. The returned function restarts them on their own.
func (c *testCluster) useWrongDirectories(members []*member, buildImage func(*member) storedamage.Image) (correct func()) {
	ownImages, wrongImages := map[*member]storedamage.Image{}, map[*member]storedamage.Image{}
	c.restartNodes(members, func() {
		for _, m := range members {
			ownImages[m] = c.readIndexDirectory(m)
			wrongImages[m] = buildImage(m)
		}
		for m, image := range wrongImages {
			c.writeIndexDirectory(m, image)
			m.hasForeignStores.Store(len(image) > 0)
		}
	})
	return func() {
		c.restartNodes(members, func() {
			for m, image := range ownImages {
				c.writeIndexDirectory(m, image)
				m.hasForeignStores.Store(false)
			}
		})
	}
}

// buildForeignImages returns the index directories, by node name, of another cluster that has replaced its voters twice.
func buildForeignImages(t *testing.T) map[string]storedamage.Image {
	images := map[string]storedamage.Image{}
	isBuilt := t.Run("foreign cluster", func(t *testing.T) {
		foreign := startCluster(t, map[string]string{"node_down_timeout": "3s", "voter_replacement_delay": "2s"})
		for first := 0; first < 2*siteCount; first += siteCount {
			foreign.restartNodes(foreign.members[first:first+siteCount], func() { time.Sleep(5 * time.Second) })
			foreign.waitUntilReady(foreign.members...)
		}
		foreign.stopNodes(syscall.SIGKILL, foreign.members...)
		for _, m := range foreign.members {
			images[m.Name] = foreign.readIndexDirectory(m)
		}
	})
	if !isBuilt {
		t.FailNow()
	}
	return images
}

// The faults below claim all nodes, so that no other fault of their episode stops any.

func (s *schedule) chooseTargetPair() (first, second *member) {
	members := s.selectSite(s.targetSite)
	order := s.random.Perm(len(members))
	return members[order[0]], members[order[1]]
}

func (s *schedule) newStoreDamage() fault {
	target, recipient := s.chooseTargetPair()
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	prefix := chooseOne(s.random, []string{"", node.IndexStoreDirectory + "/", node.ControlStoreDirectory + "/"})
	return fault{description: "damage files in the index directory of " + target.Name, stoppedNodes: s.members, inject: func() {
		s.damageStores(target, recipient, func(current storedamage.Image, older []storedamage.Image) (storedamage.Image, string) {
			return storedamage.Damage(random, current, older, prefix)
		})
	}}
}

func (s *schedule) newWrongDirectories() fault {
	first, second := s.chooseTargetPair()
	members := chooseOne(s.random, [][]*member{{first}, s.selectSite(s.targetSite)})
	description, buildImage := "unmounted", func(*member) storedamage.Image { return nil }
	switch s.random.IntN(3) {
	case 0:
		description = "foreign"
		buildImage = func(m *member) storedamage.Image { return s.foreignImages[m.Name] }
	case 1:
		description = "swapped"
		members = []*member{first, second}
		others := map[*member]*member{first: second, second: first}
		buildImage = func(m *member) storedamage.Image { return s.readIndexDirectory(others[m]) }
	}
	var correct func()
	return fault{description: fmt.Sprintf("%s index directories on %v", description, listNames(members)), stoppedNodes: s.members,
		inject: func() { correct = s.useWrongDirectories(members, buildImage) }, end: func() { correct() }}
}

// copyMachines copies the directories of the members. The returned function restores them while the members are stopped.
func (c *testCluster) copyMachines(members []*member, includesDrives bool) (restore func()) {
	var rollBacks []func()
	for _, m := range members {
		directories := []string{m.IndexDirectory}
		if includesDrives {
			directories = append(directories, m.Drives...)
		}
		rollBacks = append(rollBacks, c.copyDirectories(m, directories...))
	}
	return func() {
		for _, rollBack := range rollBacks {
			rollBack()
		}
	}
}

func (s *schedule) newSiteRestore() fault {
	members, includesDrives := s.selectSite(s.targetSite), s.random.IntN(2) == 0
	var restore func()
	return fault{description: fmt.Sprintf("restore %v (data drives too: %t)", listNames(members), includesDrives), stoppedNodes: s.members,
		inject: func() { restore = s.copyMachines(members, includesDrives) }, end: func() { s.restartNodes(members, restore) }}
}
