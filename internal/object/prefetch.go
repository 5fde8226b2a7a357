package object

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// minPrefetchGain is the time that every read from another site must have taken. The index's latency
// does not suffice: batches make all of its answers slow on a gateway that has always been busy.
const minPrefetchGain = 5 * time.Millisecond

// prefetch is a read of one record into the reader's cache. The cache is keyed by locator, so the
// bytes reach a client only through a linearizable row that has the same one.
type prefetch struct {
	locator *clusterpb.Locator
	done    chan struct{}
	// err is valid once done is closed.
	err error
}

// GetForDownload is Get for a caller that will read the object from its start before ctx ends.
// Where sites are far apart, it reads the first record while the index confirms the version, at the
// locator that an unconfirmed read returns. See journal/read-prefetch.md.
func (s *Store) GetForDownload(ctx context.Context, address Address) (*Object, error) {
	// A prefetch precedes the admission of its download, so in an overload refused requests would occupy the drives.
	if address.VersionID != "" || s.config.Reader.FastestRemoteRead() < minPrefetchGain || !s.config.Index.IsPeekUseful() || s.config.Reader.IsOverloaded() {
		return s.Get(ctx, address)
	}
	var started atomic.Pointer[prefetch]
	object, err := s.getWithPeek(ctx, address, func(row *indexpb.Object) {
		if len(row.Locators) == 0 || row.Locators[0].Length > maxSmallRecordSize {
			return
		}
		if p := (&prefetch{locator: row.Locators[0], done: make(chan struct{})}); started.CompareAndSwap(nil, p) {
			go s.runPrefetch(ctx, p)
		}
	})
	// The swap also keeps a late answer from starting a read.
	if p := started.Swap(new(prefetch)); p != nil && err == nil && len(object.row.Locators) > 0 && p.locator.EqualVT(object.row.Locators[0]) {
		object.prefetch = p
	}
	return object, err
}

// wait returns only a refusal, after which the download must not wait again. It meets any other error by itself.
func (p *prefetch) wait() error {
	if p == nil {
		return nil
	}
	if <-p.done; errors.Is(p.err, flow.ErrReadsOverloaded) {
		return p.err
	}
	return nil
}

func (s *Store) runPrefetch(ctx context.Context, p *prefetch) {
	defer close(p.done)
	if memory := s.downloadMemory.TryReserveLookahead(int(p.locator.Length)); memory != nil {
		download, err := s.fetchRecordRange(ctx, recordRange{p.locator, 0, int(p.locator.Length), reader.CacheAlways}, true)
		p.err = err
		download.Release()
		memory.Release()
	}
}
