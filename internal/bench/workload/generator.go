package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/history/payload"
)

const (
	userCount = 60_000_000
	// sharedClientIndex takes the place of the client index in the tag of contended keys.
	sharedClientIndex      = 0xffff
	minimumCatalogCapacity = 1 << 21
)

// Request is one operation to send.
type Request struct {
	Kind history.Kind
	// Key is the object key or, for List, the prefix.
	Key string
	// Seed and Size describe the body of a Put. For a read of a private key they are the expected values.
	Seed uint64
	Size int64
	// Contended is true for a key that is overwritten.
	Contended bool

	object *object
	// deletedBefore is true if a DELETE of object was acknowledged before the request was generated.
	deletedBefore bool
}

// Generator produces the requests of one client. It is safe for concurrent use.
type Generator struct {
	specification Specification
	template      keyTemplate
	// listTemplate formats the prefix of a List.
	listTemplate          keyTemplate
	runSeed, clientSeed   uint64
	privateTag, sharedTag string
	clock                 *history.Clock
	// startTimestamp is when the date change interval starts, or 0 before that is known.
	startTimestamp atomic.Int64
	lastDate       atomic.Pointer[formattedDate]
	sequence       atomic.Uint64
	catalog        catalog
}

type formattedDate struct {
	dayIndex int
	text     string
}

// NewGenerator returns the generator of one client. All clients of a run use the same runSeed and specification.
func NewGenerator(specification Specification, runSeed uint64, clientIndex int, clock *history.Clock) (*Generator, error) {
	if err := specification.validate(); err != nil {
		return nil, err
	}
	if clientIndex < 0 || clientIndex >= sharedClientIndex {
		return nil, fmt.Errorf("client index %d must be in [0, %d)", clientIndex, sharedClientIndex)
	}
	template, err := parseKeyTemplate(specification.KeyShape)
	if err != nil {
		return nil, err
	}
	runSeed = mixBits(runSeed)
	generator := &Generator{
		specification: specification,
		template:      template,
		listTemplate:  template.truncateBefore(timePlaceholder, uuidPlaceholder),
		runSeed:       runSeed,
		clientSeed:    mixBits(runSeed + 1 + uint64(clientIndex)),
		privateTag:    fmt.Sprintf("%08x%04x", uint32(runSeed), clientIndex),
		sharedTag:     fmt.Sprintf("%08x%04x", uint32(runSeed), sharedClientIndex),
		clock:         clock,
		catalog:       catalog{capacity: max(minimumCatalogCapacity, 2*specification.PreloadCount)},
	}
	if specification.ScanListing {
		generator.listTemplate = template.truncateBefore(userPlaceholder, timePlaceholder, uuidPlaceholder)
	}
	return generator, nil
}

// KeySuffixes returns the values of history.Header.PrivateKeySuffix and SharedKeySuffix.
func (g *Generator) KeySuffixes() (private, shared string) {
	return g.template.formatSuffix(g.privateTag), g.template.formatSuffix(g.sharedTag)
}

// SetStart sets the time from which date changes are counted. Earlier objects have the first date.
func (g *Generator) SetStart(start time.Time) { g.startTimestamp.Store(start.UnixNano()) }

// Next returns a request drawn from the mix, or false if there is no object for the drawn operation.
func (g *Generator) Next(random *rand.Rand) (Request, bool) {
	specification := &g.specification
	kind := history.Kind(0)
	for draw := random.Float64() * specification.Mix.total(); kind < history.KindCount-1 && draw >= specification.Mix[kind]; kind++ {
		draw -= specification.Mix[kind]
	}
	var chosen *object
	switch {
	case kind == history.List:
		return Request{Kind: kind, Key: g.listTemplate.format(keyFields{date: g.formatDate(g.clock.Now()), user: g.chooseUser(random.Uint64())})}, true
	case random.Float64() < specification.ContendedShare:
		return g.newContendedRequest(kind, computeZipfRank(random.Float64(), specification.ContendedKeyCount)), true
	case kind == history.Put:
		return g.NextPut(), true
	case kind == history.Delete:
		chosen = g.catalog.takeForDelete(random)
	default:
		chosen = g.catalog.chooseForRead(random, specification.UniformReads)
	}
	if chosen == nil {
		return Request{}, false
	}
	return g.newPrivateRequest(kind, chosen), true
}

// NextPut returns the PUT of a new private key.
func (g *Generator) NextPut() Request {
	return g.newPrivateRequest(history.Put, &object{id: g.allocateID(), timestamp: g.clock.Now()})
}

// allocateID returns a value that is not 0, and that this client has not used.
func (g *Generator) allocateID() uint64 {
	for {
		if id := mixBits(g.clientSeed + g.sequence.Add(1)); id != 0 {
			return id
		}
	}
}

func (g *Generator) newPrivateRequest(kind history.Kind, target *object) Request {
	fields := keyFields{date: g.formatDate(target.timestamp), user: g.chooseUser(mixBits(^target.id)), timestamp: target.timestamp, random: target.id, tag: g.privateTag}
	return Request{Kind: kind, Key: g.template.format(fields), Seed: target.id, Size: g.chooseSize(target.id), object: target, deletedBefore: target.state.Load() == deleted}
}

func (g *Generator) newContendedRequest(kind history.Kind, keyIndex int) Request {
	keyID := mixBits(g.runSeed - uint64(keyIndex))
	fields := keyFields{date: g.formatDate(g.clock.Now()), user: g.chooseUser(mixBits(keyID)), random: keyID, tag: g.sharedTag}
	request := Request{Kind: kind, Key: g.template.format(fields), Contended: true}
	if kind == history.Put {
		request.Seed = g.allocateID()
		request.Size = g.chooseSize(request.Seed)
	}
	return request
}

func convertToFraction(bits uint64) float64 { return float64(bits>>11) / (1 << 53) }

// chooseUser draws a Zipf user. Names are hashes, so busy users are spread over the key space.
func (g *Generator) chooseUser(bits uint64) uint32 {
	return uint32(mixBits(g.runSeed ^ uint64(computeZipfRank(convertToFraction(bits), userCount))))
}

func (g *Generator) chooseSize(id uint64) int64 {
	size := g.specification.Sizes.computeQuantile(convertToFraction(mixBits(id)))
	return max(int64(size*g.specification.SizeScale), payload.MinimumSize)
}

func (g *Generator) formatDate(timestamp int64) string {
	dayIndex := 0
	if start, interval := g.startTimestamp.Load(), g.specification.DateChangeInterval; start != 0 && interval > 0 && timestamp > start {
		dayIndex = int((timestamp - start) / int64(interval))
	}
	date := g.lastDate.Load()
	if date == nil || date.dayIndex != dayIndex {
		date = &formattedDate{dayIndex, g.specification.Date.AddDate(0, 0, dayIndex).Format(g.specification.DateFormat)}
		g.lastDate.Store(date)
	}
	return date.text
}

// Complete records the result of a request. It returns an error if a read of a private key contradicts an
// acknowledged mutation. Contended keys and listings need the history checker.
func (g *Generator) Complete(request Request, outcome history.Outcome, version history.Version) error {
	target := request.object
	switch {
	case target == nil || !outcome.IsSuccess():
	case request.Kind == history.Put:
		target.etag = version.ETag
		g.catalog.add(target)
	case request.Kind == history.Delete:
		target.state.Store(deleted)
	case outcome == history.NotFound:
		if target.state.Load() == present {
			return errors.New("an acknowledged object was not found")
		}
	case request.deletedBefore:
		return errors.New("a deleted object was found")
	case version.Size != request.Size || version.ETag != target.etag || (request.Kind == history.Get && version.Seed != request.Seed):
		return errors.New("the object differs from the acknowledged version")
	}
	return nil
}
