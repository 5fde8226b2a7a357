package rangestate

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

// feedSequenceBits separates the sequences of a bucket's feeds. A feed's ID is a time in milliseconds, so its sequences
// exceed those of every earlier feed, even if a recovery has lost the range's counter.
const feedSequenceBits = 20

// recordWrite records the creation of a current version from its stored form.
func (c *change) recordWrite(row []byte, isDeleteMarker, hasVersionID bool) error {
	if c.getConfiguration().GetFeed() == nil {
		return nil
	}
	summary, versionID, err := indexpb.DecodeFeedSummary(row)
	if err != nil {
		return err
	}
	event := indexpb.FeedEvent{
		Kind: getCreationKind(isDeleteMarker), Size: summary.Size, PartCount: summary.PartCount, TimeMs: summary.ModifiedMs, IsDeleteMarker: isDeleteMarker,
	}
	if !isDeleteMarker {
		event.Etag = summary.ETag[:]
	}
	if hasVersionID {
		event.VersionId = &versionID
	}
	c.recordEvent(&event)
	return nil
}

// recordVersionChange records a change of version, unless that is nil. mayBeNoncurrent is false for the key's object row.
func (c *change) recordVersionChange(kind indexpb.FeedEvent_Kind, version *indexpb.Object, mayBeNoncurrent bool) error {
	if version == nil || c.getConfiguration().GetFeed() == nil {
		return nil
	}
	event := indexpb.FeedEvent{
		Kind: kind, Size: version.Size, Etag: version.Etag, PartCount: version.PartCount, TimeMs: c.timeMs, IsDeleteMarker: version.IsDeleteMarker,
	}
	if version.HasVersionId {
		event.VersionId = &version.VersionId
	}
	if mayBeNoncurrent {
		successor, err := loadSuccessor(c.batch, c.mutation.Key, version.VersionNumber)
		if err != nil {
			return err
		}
		event.IsNoncurrent = successor != nil && successor.VersionNumber != version.VersionNumber
	}
	c.recordEvent(&event)
	return nil
}

// recordEvent completes event from the mutation, and adds it to the outbox. A full outbox drops it, so that no write waits for a feed.
func (c *change) recordEvent(event *indexpb.FeedEvent) {
	outbox, feed, descriptor := c.editOutbox(), c.getConfiguration().Feed, c.batch.Descriptor()
	if outbox.isFull(descriptor, feed.OutboxLimitBytes) {
		outbox.state.HasGap = true
		return
	}
	if outbox.state.HasGap {
		outbox.appendGapEvent(descriptor, feed.Id)
	}
	event.Key, event.Origin = indexkey.Name(c.mutation.Key), getOrigin(c.mutation)
	outbox.appendEvent(event, feed.Id)
}

func (o *outbox) appendGapEvent(descriptor *replication.Descriptor, feedID uint64) {
	event := indexpb.FeedEvent{Kind: indexpb.FeedEvent_GAP, Key: indexkey.Name(getAnchor(descriptor, o.bucketID))}
	if bytes.HasPrefix(descriptor.EndKey, indexkey.Encode(o.bucketID, "")) {
		event.EndKey = indexkey.Name(descriptor.EndKey)
	}
	o.state.HasGap = false
	o.appendEvent(&event, feedID)
}

func (o *outbox) appendEvent(event *indexpb.FeedEvent, feedID uint64) {
	const fieldEvents = 1 // Of indexpb.FeedEventList.
	o.state.Sequence = max(o.state.Sequence, feedID<<feedSequenceBits) + 1
	size := event.SizeVT()
	encoded := protowire.AppendVarint(protowire.AppendTag(o.events, fieldEvents, protowire.BytesType), uint64(size))
	o.events = slices.Grow(encoded, size)[:len(encoded)+size]
	_, _ = event.MarshalToSizedBufferVT(o.events) // It fails only for a nested message, and event has none.
}

func getCreationKind(isDeleteMarker bool) indexpb.FeedEvent_Kind {
	if isDeleteMarker {
		return indexpb.FeedEvent_MARKER_CREATED
	}
	return indexpb.FeedEvent_CREATED
}

// getModificationKind returns the event of a mutation that uses modifyVersion.
func getModificationKind(mutation *indexpb.Mutation) indexpb.FeedEvent_Kind {
	switch {
	case mutation.Kind == indexpb.Mutation_SET_RETENTION:
		return indexpb.FeedEvent_RETENTION_CHANGED
	case mutation.Kind == indexpb.Mutation_SET_LEGAL_HOLD:
		return indexpb.FeedEvent_LEGAL_HOLD_CHANGED
	case len(mutation.Arguments.GetTags()) == 0:
		return indexpb.FeedEvent_TAGS_DELETED
	default:
		return indexpb.FeedEvent_TAGS_CHANGED
	}
}

func getOrigin(mutation *indexpb.Mutation) indexpb.FeedEvent_Origin {
	switch mutation.Kind {
	case indexpb.Mutation_COMPLETE_UPLOAD:
		return indexpb.FeedEvent_MULTIPART
	case indexpb.Mutation_REPLACE_METADATA:
		return indexpb.FeedEvent_COPY
	case indexpb.Mutation_EXPIRE:
		return indexpb.FeedEvent_LIFECYCLE
	case indexpb.Mutation_RESTORE_VERSION:
		return indexpb.FeedEvent_UNDELETE
	default:
		return mutation.Origin
	}
}
