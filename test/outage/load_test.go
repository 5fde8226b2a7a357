package outage

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/bench/workload"
	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/object"
)

const (
	rangeCount  = 4
	headsPerPut = 5.0 / 65
	getsPerPut  = 27.0 / 65
	// maxGetSize excludes videos. Their reads are not paced, and would occupy the slower links five times too long.
	maxGetSize = 4 << 20
	// maxContentOffset is the number of different contents of one size.
	maxContentOffset = 1 << 20
)

type storedObject struct {
	key     string
	content []byte
}

// load is an open loop of PUTs of the photo mix, and of GETs of which half are for objects from before the fault.
type load struct {
	*fixture
	startTime time.Time
	// putRate is the PUT/s of each gateway.
	putRate float64
	// randomBytes holds the contents of all objects.
	randomBytes []byte
	putCount    atomic.Uint64

	mutex sync.Mutex
	// The unread objects from before the fault, and the later ones.
	oldObjects, newObjects []storedObject
	timeline               []result.Interval
}

func (f *fixture) newLoad(secondCount int, putRate float64) *load {
	sizes := workload.PhotoSizes()
	l := &load{fixture: f, putRate: putRate, startTime: time.Now(), timeline: make([]result.Interval, secondCount)}
	l.randomBytes = make([]byte, sizes[len(sizes)-1].Maximum+maxContentOffset)
	_, _ = rand.NewChaCha8([32]byte{}).Read(l.randomBytes)
	l.makeContentsSparse()
	return l
}

// runClient sends the requests of one gateway, and waits for them. Only those of a measured gateway must succeed.
func (l *load) runClient(gatewayIndex int, isMeasured bool) {
	random := rand.New(rand.NewPCG(*seed, uint64(gatewayIndex)<<32))
	meanInterval := time.Duration(float64(time.Second) / (l.putRate * (1 + getsPerPut)))
	var requests sync.WaitGroup
	for number := 0; time.Since(l.startTime) < time.Duration(len(l.timeline))*time.Second; number++ {
		kind := history.Get
		var target storedObject
		if random.Float64() < getsPerPut/(1+getsPerPut) {
			target = l.takeUnreadObject(random.IntN(2) == 0, random.Float64())
		}
		if target.key == "" {
			kind = history.Put
			target = storedObject{fmt.Sprint(number%rangeCount, "/", gatewayIndex, "-", number), l.drawContent(random)}
		}
		if gateway := l.Node(gatewayIndex); gateway != nil {
			requests.Go(func() { l.sendRequest(gateway.Store, kind, target, isMeasured) })
		}
		time.Sleep(drawExponential(random, meanInterval))
	}
	requests.Wait()
}

// makeContentsSparse leaves a few random bytes between long runs of zeros, whose shards take no memory on the simulated drives.
func (l *load) makeContentsSparse() {
	const runLength = 256 << 10
	for run := range slices.Chunk(l.randomBytes, runLength) {
		clear(run[min(len(run), 8):])
	}
}

// runHeadClient sends the HEAD requests of one gateway, and waits for them.
func (l *load) runHeadClient(gatewayIndex int) {
	random := rand.New(rand.NewPCG(*seed, uint64(gatewayIndex)<<32+1))
	var requests sync.WaitGroup
	for time.Since(l.startTime) < time.Duration(len(l.timeline))*time.Second {
		if target := l.takeUnreadObject(true, random.Float64()); target.key != "" {
			requests.Go(func() { l.sendRequest(l.Node(gatewayIndex).Store, history.Head, target, true) })
		}
		time.Sleep(drawExponential(random, time.Duration(float64(time.Second)/(l.putRate*headsPerPut))))
	}
	requests.Wait()
}

// drawContent spreads the rare sizes evenly over all gateways, as five times as many gateways would.
func (l *load) drawContent(random *rand.Rand) []byte {
	sizes := workload.PhotoSizes()
	_, share := math.Modf(float64(l.putCount.Add(1)+*seed<<10) * math.Phi)
	for ; len(sizes) > 1 && share >= sizes[0].Share; sizes = sizes[1:] {
		share -= sizes[0].Share
	}
	size := sizes[0].Minimum + random.Int64N(sizes[0].Maximum-sizes[0].Minimum)
	return l.randomBytes[random.IntN(maxContentOffset):][:size]
}

// takeUnreadObject returns each object at most once, so that no GET is served from a cache, or the zero value.
func (l *load) takeUnreadObject(isNew bool, fraction float64) storedObject {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	objects := &l.oldObjects
	if isNew && len(l.newObjects) > 0 {
		objects = &l.newObjects
	}
	if len(*objects) == 0 {
		return storedObject{}
	}
	index := int(fraction * float64(len(*objects)))
	taken := (*objects)[index]
	*objects = slices.Delete(*objects, index, index+1)
	return taken
}

func (l *load) sendRequest(store *object.Store, kind history.Kind, target storedObject, isMeasured bool) {
	sendTime := time.Now()
	send := l.getObject
	switch kind {
	case history.Put:
		send = l.putObject
	case history.Head:
		send = l.headObject
	}
	err := send(store, object.Address{BucketID: l.BucketID, Key: target.key}, target.content)
	if !isMeasured {
		return
	}
	if err != nil {
		l.t.Errorf("%v of %d bytes at %v failed after %v: %v", kind, len(target.content), sendTime.Sub(l.startTime), time.Since(sendTime), err)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	size := int64(len(target.content))
	l.timeline[sendTime.Sub(l.startTime)/time.Second].Add(result.Sample{Class: result.Classify(kind, size), Outcome: history.OK, ByteCount: size, Latency: time.Since(sendTime)})
	switch {
	case kind != history.Put || size > maxGetSize:
	case time.Since(l.startTime) < warmUpSeconds*time.Second:
		l.oldObjects = append(l.oldObjects, target)
	default:
		l.newObjects = append(l.newObjects, target)
	}
}

type body struct{ *bytes.Reader }

func (body) Finish() (checksum.Value, error) { return checksum.Value{}, nil }

func (l *load) putObject(store *object.Store, address object.Address, content []byte) error {
	_, err := store.Put(l.t.Context(), address, object.Content{Body: body{bytes.NewReader(content)}, Size: int64(len(content))}, object.Metadata{}, object.Conditions{})
	return err
}

func (l *load) getObject(store *object.Store, address object.Address, expected []byte) error {
	current, err := store.GetForDownload(l.t.Context(), address)
	if err != nil {
		return err
	}
	actual := bytes.NewBuffer(make([]byte, 0, len(expected)))
	err = store.WriteRange(l.t.Context(), actual, current, 0, current.Size)
	if err == nil && !bytes.Equal(actual.Bytes(), expected) {
		return errors.New("object has other content")
	}
	return err
}

func (l *load) headObject(store *object.Store, address object.Address, expected []byte) error {
	current, err := store.Get(l.t.Context(), address)
	if err == nil && current.Size != int64(len(expected)) {
		return fmt.Errorf("object has %d bytes, expected %d", current.Size, len(expected))
	}
	return err
}
