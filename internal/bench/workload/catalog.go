package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

// Values of object.state.
const (
	present int32 = iota
	// deleting means that a DELETE was sent and has not been acknowledged.
	deleting
	deleted
)

// popularReadShare is the fraction of Zipf reads that rank objects by a fixed popularity and not by
// recency. Recency ranks shift with every PUT, so alone they would make no key hot.
const popularReadShare = 0.25

// object is a private key. Its name, size and content derive from id and timestamp.
type object struct {
	id        uint64
	timestamp int64
	etag      uint64
	state     atomic.Int32
}

// catalog holds the most recent acknowledged objects of one client.
type catalog struct {
	capacity int

	mutex sync.Mutex
	// objects is in order of acknowledgment, and includes deleted objects so that reads verify deletions.
	objects []*object
	// deletable holds the objects for which no DELETE was sent, in any order.
	deletable []*object
}

func (c *catalog) add(added *object) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.objects) == c.capacity {
		c.objects = slices.Delete(c.objects, 0, c.capacity/2)
		c.deletable = slices.DeleteFunc(append(c.deletable[:0], c.objects...), func(o *object) bool { return o.state.Load() != present })
	}
	c.objects, c.deletable = append(c.objects, added), append(c.deletable, added)
}

// chooseForRead returns nil if the catalog is empty.
func (c *catalog) chooseForRead(random *rand.Rand, uniform bool) *object {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := len(c.objects)
	switch {
	case count == 0:
		return nil
	case uniform:
		return c.objects[random.IntN(count)]
	case random.Float64() < popularReadShare:
		return c.objects[computeZipfRank(random.Float64(), count)]
	}
	return c.objects[count-1-computeZipfRank(random.Float64(), count)]
}

// takeForDelete returns a random present object, now in state deleting, or nil if there is none.
func (c *catalog) takeForDelete(random *rand.Rand) *object {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.deletable) == 0 {
		return nil
	}
	index, last := random.IntN(len(c.deletable)), len(c.deletable)-1
	taken := c.deletable[index]
	c.deletable[index], c.deletable = c.deletable[last], c.deletable[:last]
	taken.state.Store(deleting)
	return taken
}

// computeZipfRank maps a uniform fraction in [0, 1) to a rank in [0, count), with a probability
// approximately proportional to 1/(rank+1).
func computeZipfRank(fraction float64, count int) int {
	return min(int(math.Exp(fraction*math.Log(float64(count+1))))-1, count-1)
}
