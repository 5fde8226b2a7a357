package object

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// NullVersionID names the version that a key receives while versioning is not enabled.
const NullVersionID = indexpb.NullVersionID

// DeleteMarkerError is ErrNoSuchKey for a version that is a delete marker.
type DeleteMarkerError struct{ *Object }

func (e *DeleteMarkerError) Error() string { return "version " + e.VersionID + " is a delete marker" }

func (e *DeleteMarkerError) Unwrap() error { return ErrNoSuchKey }

// IsValidVersionID reports whether text has the form of a version ID.
func IsValidVersionID(text string) bool { return indexpb.ParseVersionID(text) != nil }

// FormatVersionID returns the text form of Content.VersionID.
func FormatVersionID(versionID uint64) string {
	return (&indexpb.Object{VersionId: versionID, HasVersionId: true}).FormatVersionID()
}

// toSelector returns nil for the current version.
func (a Address) toSelector() *indexpb.VersionSelector { return indexpb.ParseVersionID(a.VersionID) }

// SetTags replaces the tags of a version. It returns that version's ID, which is empty if neither address nor the index names it.
func (s *Store) SetTags(ctx context.Context, address Address, tags []*clusterpb.Tag) (string, error) {
	versionID := address.VersionID
	err := s.modifyVersion(ctx, address, func(ctx context.Context, epoch uint64) error {
		tagged, err := s.config.Index.SetTags(ctx, address.toKey(), epoch, address.toSelector(), tags)
		if tagged != nil {
			versionID = (&indexpb.Object{VersionId: tagged.VersionId, HasVersionId: tagged.HasVersionId}).FormatVersionID()
		}
		return err
	})
	return versionID, err
}

// modifyVersion admits and commits a mutation that changes no bytes of a version.
func (s *Store) modifyVersion(ctx context.Context, address Address, mutate func(ctx context.Context, epoch uint64) error) error {
	if err := s.config.Index.AdmitWrite(address.toKey()); err != nil {
		return err
	}
	return s.mutateIndex(ctx, address.BucketID, func(ctx context.Context, epoch uint64) (index.Released, error) { return nil, mutate(ctx, epoch) })
}

// A version marker is a version ID, optionally followed by markerSeparator and the version's number.
// The number keeps the position of a listing after the client has deleted that version.
const markerSeparator = "."

// FormatVersionMarker returns the ListQuery.VersionMarker of the page after the entry.
func (e *ListEntry) FormatVersionMarker() string {
	if e.VersionID == "" {
		return NullVersionID
	}
	return e.VersionID + markerSeparator + strconv.FormatUint(e.versionNumber, 10)
}

// GetVersionNumber returns a number that rises with each new version of the entry's key. It is zero in an unversioned bucket.
func (e *ListEntry) GetVersionNumber() uint64 { return e.versionNumber }

// ListVersions returns one page of versions and delete markers.
func (s *Store) ListVersions(ctx context.Context, query ListQuery) (ListPage, error) {
	var page ListPage
	err := s.scanIndex(ctx, query.BucketID, func(ctx context.Context) error {
		markerContext, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		afterNumber, err := s.resolveVersionMarker(markerContext, query)
		if err != nil {
			return err
		}
		versions, isTruncated, err := s.config.Index.ListVersions(ctx, index.VersionQuery{ListQuery: query.toIndex(), AfterVersionNumber: afterNumber})
		page = ListPage{Entries: make([]ListEntry, len(versions)), IsTruncated: isTruncated}
		for i, listed := range versions {
			page.Entries[i] = decodeListedVersion(listed)
		}
		return err
	})
	return page, err
}

func decodeListedVersion(listed *indexpb.ListedVersion) ListEntry {
	row := listed.Object
	if row == nil {
		return ListEntry{Key: listed.Key, IsCommonPrefix: true}
	}
	return ListEntry{
		Key: listed.Key, Size: int64(row.Size), ETag: FormatETag(row.Etag, row.PartCount), Modified: time.UnixMilli(row.ModifiedMs),
		Checksum:  decodeChecksum(row.ChecksumAlgorithm, row.ChecksumType, nil),
		VersionID: row.FormatVersionID(), IsNoncurrent: !listed.IsLatest, IsDeleteMarker: row.IsDeleteMarker, versionNumber: row.VersionNumber,
	}
}

// resolveVersionMarker returns the version number of query.VersionMarker, or nil if that is empty.
func (s *Store) resolveVersionMarker(ctx context.Context, query ListQuery) (*uint64, error) {
	if query.VersionMarker == "" {
		return nil, nil
	}
	versionID, numberText, hasNumber := strings.Cut(query.VersionMarker, markerSeparator)
	number, err := strconv.ParseUint(numberText, 10, 64)
	if !IsValidVersionID(versionID) || (hasNumber && err != nil) {
		return nil, ErrInvalidVersionMarker
	}
	if hasNumber {
		return &number, nil
	}
	if suffix, hasPrefix := strings.CutPrefix(query.StartAfter, query.Prefix); !hasPrefix || query.Delimiter != "" && strings.Contains(suffix, query.Delimiter) {
		return nil, nil // The listing has no versions of that key.
	}
	key := index.Key{BucketID: query.BucketID, Name: query.StartAfter}
	row, err := s.config.Index.GetVersion(ctx, key, indexpb.ParseVersionID(versionID))
	if !errors.Is(err, index.ErrNotFound) {
		return new(row.GetVersionNumber()), err
	}
	// The position is lost, which matters only if the key has other versions.
	if _, err := s.config.Index.GetVersion(ctx, key, nil); !errors.Is(err, index.ErrNotFound) {
		return nil, cmp.Or(err, ErrInvalidVersionMarker)
	}
	return nil, nil
}
