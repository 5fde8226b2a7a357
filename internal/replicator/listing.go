package replicator

import (
	"context"
	"slices"

	"github.com/tristore/tristore/internal/object"
)

const (
	maxPageSize = 1000
	// keyPageSize is the first page size of a listing for one key, which also returns the keys that have it as a prefix.
	keyPageSize = 4
)

// listing iterates over versions in key order, and newest first within a key. A call that fails can be repeated.
type listing[Version any] struct {
	fetchPage func(ctx context.Context, pageSize int) (versions []Version, isTruncated bool, err error)
	getKey    func(Version) string
	pageSize  int
	// isSkipped, unless nil, filters the versions.
	isSkipped func(Version) bool
	// isEmptyAfter, unless nil, selects the errors that end the listing without failing it.
	isEmptyAfter func(error) bool

	buffered   []Version
	isComplete bool
}

// peekAt returns false if the listing has no version at that distance from its position.
func (l *listing[Version]) peekAt(ctx context.Context, distance int) (version Version, exists bool, err error) {
	for distance >= len(l.buffered) && !l.isComplete {
		page, isTruncated, err := l.fetchPage(ctx, l.pageSize)
		if err != nil && (l.isEmptyAfter == nil || !l.isEmptyAfter(err)) {
			return version, false, err
		}
		if l.isSkipped != nil {
			page = slices.DeleteFunc(page, l.isSkipped)
		}
		l.buffered, l.isComplete = append(l.buffered, page...), !isTruncated || err != nil
		l.pageSize = min(8*l.pageSize, maxPageSize)
	}
	if distance >= len(l.buffered) {
		return version, false, nil
	}
	return l.buffered[distance], true, nil
}

// peekKey returns the next key, or "" at the end.
func (l *listing[Version]) peekKey(ctx context.Context) (string, error) {
	version, exists, err := l.peekAt(ctx, 0)
	if !exists {
		return "", err
	}
	return l.getKey(version), nil
}

// peekLowerKey returns the lower of the next keys of two listings, or "" at the end of both.
func peekLowerKey(ctx context.Context, peekFirst, peekSecond func(context.Context) (string, error)) (string, error) {
	firstKey, err := peekFirst(ctx)
	if err != nil {
		return "", err
	}
	secondKey, err := peekSecond(ctx)
	if err != nil || firstKey == "" || secondKey != "" && secondKey < firstKey {
		return secondKey, err
	}
	return firstKey, nil
}

// countVersions buffers the versions of key, if that is the next key. takeVersions cannot fail afterwards.
func (l *listing[Version]) countVersions(ctx context.Context, key string) (int, error) {
	for count := 0; ; count++ {
		if version, exists, err := l.peekAt(ctx, count); !exists || l.getKey(version) != key {
			return count, err
		}
	}
}

// takeVersions returns and skips the versions of key, if that is the next key.
func (l *listing[Version]) takeVersions(ctx context.Context, key string) ([]Version, error) {
	count, err := l.countVersions(ctx, key)
	if err != nil {
		return nil, err
	}
	versions := l.buffered[:count:count]
	l.buffered = l.buffered[count:]
	return versions, nil
}

func (r *replication) listSource(prefix, startAfter string, pageSize int) *listing[object.ListEntry] {
	query := object.ListQuery{BucketID: r.bucket.Id, Prefix: prefix, StartAfter: startAfter}
	return &listing[object.ListEntry]{
		pageSize: pageSize,
		getKey:   func(entry object.ListEntry) string { return entry.Key },
		fetchPage: func(ctx context.Context, pageSize int) ([]object.ListEntry, bool, error) {
			query.Limit = pageSize
			page, err := r.Store.ListVersions(ctx, query)
			if err == nil && len(page.Entries) > 0 {
				last := &page.Entries[len(page.Entries)-1]
				query.StartAfter, query.VersionMarker = last.Key, last.FormatVersionMarker()
			}
			return page.Entries, page.IsTruncated, err
		},
	}
}
