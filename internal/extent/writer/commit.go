package writer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/durability"
)

const (
	// maxEvidenceAge is how long the acknowledgments of the drives stand for a commit, so a prompt upload calls nobody.
	maxEvidenceAge = 100 * time.Millisecond
	// After a burst of readBurstCount reads of rows, the commits within maxEvidenceAge share one, which bounds the load of control.
	readBurstCount = 10
	// For silencePeriod after a failed read, commits do not wait for the next one.
	silencePeriod = 2 * time.Second
	// minVerifiedAge replaces maxEvidenceAge while control is silent, because each stripe then costs a read on every drive.
	minVerifiedAge = 2 * time.Second
)

var errControlSilent = errors.New("control has not answered the last read of extents' rows")

// WeakStripes has stripes that are below the durability rule, with their remaining slots. As an error it wraps extent.ErrUnavailable.
type WeakStripes map[durability.Stripe]erasure.SlotSet

func (s WeakStripes) Error() string {
	for stripe, intact := range s {
		return fmt.Sprintf("%v: %d stripes are below the durability rule; one of extent %#x with geometry %v remains only in slots %v",
			extent.ErrUnavailable, len(s), stripe.ExtentID, stripe.Geometry, intact)
	}
	return extent.ErrUnavailable.Error()
}

func (WeakStripes) Unwrap() error { return extent.ErrUnavailable }

// evidenceRead is a read of rows that the commits of several uploads may share.
type evidenceRead struct {
	startTime  time.Time
	clusterMap *cluster.Map // At startTime.
	extentIDs  []uint64
	done       chan struct{}
	evidence   *durability.Evidence // Valid after done.
}

// PrepareCommit evaluates the durability rule for every acknowledged record, and returns the minimum epoch of their
// extents, or the current epoch if there is no record. After WeakStripes, the caller may append the records of those
// stripes again, call ExcludeStripes, and repeat the call.
func (u *Upload) PrepareCommit(ctx context.Context) (epoch uint64, err error) {
	w := u.writer
	clusterMap := w.config.Source.Map()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if candidates, reads := u.selectCandidatesLocked(clusterMap); len(candidates) > 0 {
		w.mutex.Unlock()
		err := w.checkCandidates(ctx, candidates, reads)
		w.mutex.Lock()
		if err != nil {
			return 0, err
		}
	}
	u.isCommitting = true
	if len(u.stripes) == 0 {
		return clusterMap.Header.Epoch, nil
	}
	return u.epoch, nil
}

// ExcludeStripes declares that the commit will refer to no record in stripes.
func (u *Upload) ExcludeStripes(stripes WeakStripes) {
	u.writer.mutex.Lock()
	defer u.writer.mutex.Unlock()
	if u.excludedStripes == nil {
		u.excludedStripes = WeakStripes{}
	}
	maps.Copy(u.excludedStripes, stripes)
}

// selectCandidatesLocked returns the stripes that are old, or below the rule by the map. It starts the read of
// the rows that they need. reads has that read for each candidate that is still without evidence.
func (u *Upload) selectCandidatesLocked(clusterMap *cluster.Map) (candidates []durability.Candidate, reads []*evidenceRead) {
	w, now := u.writer, time.Now()
	var newRead *evidenceRead
	isReadLimited := w.readBudgetTime.Sub(now) >= readBurstCount*maxEvidenceAge
	for _, stripe := range u.stripes {
		e, age := stripe.extent, now.Sub(stripe.acknowledgmentTime)
		identity, retained := durability.Stripe{ExtentID: e.row.Id, Geometry: e.geometry, Blocks: stripe.blocks}, e.findRetainedSlotsLocked(clusterMap)
		isWeakened := !e.geometry.IsDurable(stripe.synced.Intersect(retained))
		if _, isExcluded := u.excludedStripes[identity]; isExcluded || !isWeakened && age < maxEvidenceAge {
			continue
		}
		last := e.lastRead
		isShared := last != nil && (last == newRead || isReadLimited && !isWeakened && last.clusterMap == clusterMap && now.Sub(last.startTime) < maxEvidenceAge)
		if !isShared {
			if newRead == nil {
				newRead = &evidenceRead{startTime: now, clusterMap: clusterMap, done: make(chan struct{})}
			}
			newRead.extentIDs = append(newRead.extentIDs, e.row.Id)
			e.lastRead = newRead
		}
		holders := stripe.synced.Intersect(retained)
		candidate := durability.Candidate{Stripe: identity, Holders: &holders}
		if now.Before(w.silenceEndTime) && !isWeakened {
			if age < minVerifiedAge {
				continue
			}
			candidate.Evidence = &durability.Evidence{Map: clusterMap, Err: errControlSilent}
		}
		candidates, reads = append(candidates, candidate), append(reads, e.lastRead)
	}
	if newRead != nil {
		if !isReadLimited {
			w.readBudgetTime = now.Add(max(w.readBudgetTime.Sub(now), 0) + maxEvidenceAge)
		}
		go func() {
			newRead.evidence = w.ReadEvidence(w.sealContext, newRead.extentIDs)
			close(newRead.done)
		}()
	}
	return candidates, reads
}

func (w *Writer) checkCandidates(ctx context.Context, candidates []durability.Candidate, reads []*evidenceRead) error {
	for index, read := range reads {
		if candidates[index].Evidence != nil {
			continue
		}
		select {
		case <-read.done:
			candidates[index].Evidence = read.evidence
		case <-ctx.Done():
			return fmt.Errorf("wait for the row of extent %#x: %w", candidates[index].ExtentID, ctx.Err())
		}
	}
	weak, err := w.FindWeakStripes(ctx, candidates)
	if len(weak) > 0 {
		return weak
	}
	return err
}

// ReadEvidence reads the rows of extentIDs, which any writer may have written.
func (w *Writer) ReadEvidence(ctx context.Context, extentIDs []uint64) *durability.Evidence {
	evidence := durability.ReadEvidence(ctx, w.config.Source, w.config.Table, extentIDs)
	if ctx.Err() == nil && len(extentIDs) > 0 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.silenceEndTime = time.Time{}
		if evidence.Err != nil {
			w.silenceEndTime = time.Now().Add(silencePeriod)
		}
	}
	return evidence
}

// FindWeakStripes evaluates the durability rule for candidates. The Writer's own extents with a weak stripe get no further
// one, so the copies of their records go elsewhere.
func (w *Writer) FindWeakStripes(ctx context.Context, candidates []durability.Candidate) (WeakStripes, error) {
	weak, err := durability.FindWeakStripes(ctx, w.config.Source.Map(), w.config.Drives, candidates)
	if len(weak) == 0 {
		return nil, err
	}
	isWeak := map[uint64]bool{}
	for stripe := range weak {
		isWeak[stripe.ExtentID] = true
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for open := range w.extents {
		if isWeak[open.row.Id] {
			open.retireLocked()
		}
	}
	return weak, nil
}
