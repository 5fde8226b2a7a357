package feed

import (
	"cmp"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
)

// Kind is what happened to a version.
type Kind = indexpb.FeedEvent_Kind

// The kinds of events. Deleted is permanent.
const (
	Created          = indexpb.FeedEvent_CREATED
	Deleted          = indexpb.FeedEvent_DELETED
	MarkerCreated    = indexpb.FeedEvent_MARKER_CREATED
	TagsChanged      = indexpb.FeedEvent_TAGS_CHANGED
	TagsDeleted      = indexpb.FeedEvent_TAGS_DELETED
	RetentionChanged = indexpb.FeedEvent_RETENTION_CHANGED
	LegalHoldChanged = indexpb.FeedEvent_LEGAL_HOLD_CHANGED
	Gap              = indexpb.FeedEvent_GAP
)

// Origin is what caused an event.
type Origin = indexpb.FeedEvent_Origin

// The origins of events. OriginRequest is every request that no other one names.
const (
	OriginRequest   = indexpb.FeedEvent_REQUEST
	OriginPost      = indexpb.FeedEvent_POST
	OriginCopy      = indexpb.FeedEvent_COPY
	OriginMultipart = indexpb.FeedEvent_MULTIPART
	OriginLifecycle = indexpb.FeedEvent_LIFECYCLE
	OriginUndelete  = indexpb.FeedEvent_UNDELETE
)

// Event is one committed change, or a gap.
type Event struct {
	Kind   Kind
	Origin Origin
	// For a gap, earlier changes of the keys from Key to EndKey may be missing. EndKey is exclusive, and empty for the end of the bucket.
	Key, EndKey string
	VersionID   string // object.NullVersionID in an unversioned bucket.
	Size        int64
	ETag        string // Unquoted.
	// Time is the modification time of a new version. Otherwise it is that of the commit or, slightly later, of the segment.
	Time time.Time
	// Sequence rises with each change of a key.
	Sequence       uint64
	IsCurrent      bool // The version is, or until its deletion was, the key's current one.
	IsDeleteMarker bool
}

// DeletesVersion reports whether a deletion has permanently removed the version VersionID, if the key had one. That includes
// a null delete marker, which replaces the key's null version. An overwrite is no deletion.
func (e *Event) DeletesVersion() bool {
	return e.Kind == Deleted && !e.IsDeleteMarker || e.Kind == MarkerCreated && e.VersionID == object.NullVersionID && e.Origin != OriginUndelete
}

func decodeEvent(stored *indexpb.FeedEvent, sequence uint64, segmentTimeMs int64) Event {
	event := Event{
		Kind: stored.Kind, Origin: stored.Origin, Key: string(stored.Key), EndKey: string(stored.EndKey), VersionID: object.NullVersionID,
		Size: int64(stored.Size), ETag: object.FormatETag(stored.Etag, stored.PartCount), Time: time.UnixMilli(cmp.Or(stored.TimeMs, segmentTimeMs)),
		Sequence: sequence, IsCurrent: !stored.IsNoncurrent, IsDeleteMarker: stored.IsDeleteMarker,
	}
	if stored.VersionId != nil {
		event.VersionID = object.FormatVersionID(*stored.VersionId)
	}
	return event
}
