package feed

import (
	"context"
	"errors"
	"time"
)

// Page is consecutive events of a feed.
type Page struct {
	Events []Event
	Next   Cursor
	// Watermark, unless zero, is a cluster time. Every change that was acknowledged before it precedes Next.
	Watermark time.Time
}

// GetNewestCursor returns a cursor that precedes every change which commits after the call.
func (s *Service) GetNewestCursor(ctx context.Context, bucketID uint64) (Cursor, error) {
	key, err := s.confirmFeed(ctx, bucketID, false)
	if err != nil {
		return Cursor{}, err
	}
	number, err := s.openStore(key).readNewestNumber(ctx)
	return Cursor{feed: key, segmentNumber: number + 1}, err
}

// GetOldestCursor returns a cursor that precedes every retained event.
func (s *Service) GetOldestCursor(ctx context.Context, bucketID uint64) (Cursor, error) {
	key, err := s.confirmFeed(ctx, bucketID, false)
	if err != nil {
		return Cursor{}, err
	}
	start, err := s.openStore(key).readStart(ctx)
	return Cursor{feed: key, segmentNumber: start.number}, err
}

// ConfirmMap refreshes the cached map, and returns a later position in the feed of cursor. The map then has every change of
// the configuration that was acknowledged before an event that precedes this position.
func (s *Service) ConfirmMap(ctx context.Context, cursor Cursor) (Cursor, error) {
	number, err := s.openStore(cursor.feed).readNewestNumber(ctx)
	if err == nil {
		_, err = s.refreshMap(ctx)
	}
	if err != nil {
		return Cursor{}, err
	}
	return Cursor{feed: cursor.feed, segmentNumber: number + 1}, nil
}

// Read returns at most limit events that follow cursor. At the end of the feed, it waits for a segment for about wait.
// A page without events can still advance the cursor and the watermark.
func (s *Service) Read(ctx context.Context, bucketID uint64, cursor Cursor, limit int, wait time.Duration) (Page, error) {
	if cursor.feed.bucketID != bucketID {
		return Page{}, ErrInvalidCursor
	}
	segment, err := s.waitForSegment(ctx, segmentKey{cursor.feed, cursor.segmentNumber}, wait)
	page := Page{Next: cursor}
	for ; segment != nil && page.addEvents(segment, limit); segment = s.cache.find(segmentKey{cursor.feed, page.Next.segmentNumber}) {
	}
	return page, err
}

// addEvents reports whether the page has reached the end of segment.
func (p *Page) addEvents(segment *decodedSegment, limit int) bool {
	for ; p.Next.eventIndex < uint64(len(segment.events)); p.Next.eventIndex++ {
		if event := &segment.events[p.Next.eventIndex]; p.Next.selects(event) {
			if len(p.Events) >= limit {
				return false
			}
			p.Events = append(p.Events, *event)
		}
	}
	p.Next.segmentNumber, p.Next.eventIndex = p.Next.segmentNumber+1, 0
	if segment.watermarkMs != 0 {
		p.Watermark = time.UnixMilli(segment.watermarkMs)
	}
	return true
}

// waitForSegment returns nil if the segment does not exist yet.
func (s *Service) waitForSegment(ctx context.Context, key segmentKey, wait time.Duration) (*decodedSegment, error) {
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for {
		if err := s.confirmCursor(ctx, key.feed); err != nil {
			return nil, err
		}
		load := s.startLoad(key)
		select {
		case <-load.done:
		case <-load.isAbsent:
			select {
			case <-load.done:
			case <-timer.C:
				return nil, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if !errors.Is(load.err, errSegmentAbsent) {
			// The cleanup of an ended feed deletes its start too, so the load proves nothing by itself.
			if err := s.confirmCursor(ctx, key.feed); err != nil {
				return nil, err
			}
			return load.segment, load.err
		}
	}
}

// confirmCursor trusts the cached map only if that has the feed.
func (s *Service) confirmCursor(ctx context.Context, key feedKey) error {
	if checkFeed(s.config.Source.Map(), key) == nil {
		return nil
	}
	clusterMap, err := s.refreshMap(ctx)
	if err != nil {
		return err
	}
	return checkFeed(clusterMap, key)
}
