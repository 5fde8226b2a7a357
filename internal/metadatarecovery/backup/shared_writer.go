package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/extent/archive"
	"github.com/tristore/tristore/internal/metadatarecovery/backup/backuppb"
)

// maxSharedMessageBytes bounds a message with several parts, because a recovery reads all of it for each part.
const maxSharedMessageBytes = 1 << 20

// sharedWriter stores the messages of concurrent checkpoints, and reads each back from the drives as a recovery would.
//
// An extent takes one stripe per round trip between sites, so storePart is a group commit. The caller that creates a
// message waits for the previous append. Meanwhile, other callers add their parts to it, and wait for its result.
type sharedWriter struct {
	dependencies extent.Dependencies
	// partLabel is that of the messages of storePart.
	partLabel string

	// appendSemaphore guards writer, and is held across network calls. Unlike a mutex, a channel lets a simulated clock advance.
	appendSemaphore chan struct{}
	writer          *archive.Writer

	mutex sync.Mutex
	// openMessage takes further parts, or is nil.
	openMessage *sharedMessage
}

type sharedMessage struct {
	label string
	data  []byte
	// location and err are valid once done is closed.
	location archive.Location
	err      error
	done     chan struct{}
}

func newSharedWriter(config archive.WriterConfig, kind cluster.ExtentKind, partLabel string) *sharedWriter {
	return &sharedWriter{dependencies: config.Dependencies, partLabel: partLabel, appendSemaphore: make(chan struct{}, 1), writer: archive.NewWriter(config, kind)}
}

func newSharedMessage(label string, data []byte) *sharedMessage {
	return &sharedMessage{label: label, data: slices.Clip(data), done: make(chan struct{})}
}

// storeMessage stores data as a message of its own, and returns its address.
func (w *sharedWriter) storeMessage(ctx context.Context, label string, data []byte) (*backuppb.Chunk, error) {
	message := newSharedMessage(label, data)
	w.writeMessage(ctx, message)
	return &backuppb.Chunk{ExtentId: message.location.ExtentID, Block: message.location.Block}, message.err
}

// storePart stores part in a message that it may share with concurrent calls, and returns its address. It needs
// release.SharedCheckpointMessages.
func (w *sharedWriter) storePart(ctx context.Context, part []byte) (*backuppb.Chunk, error) {
	message, offset, isCreated := w.addPart(part)
	if isCreated {
		w.writeMessage(ctx, message)
	}
	<-message.done
	return &backuppb.Chunk{ExtentId: message.location.ExtentID, Block: message.location.Block, Offset: uint32(offset), Length: uint32(len(part))}, message.err
}

func (w *sharedWriter) addPart(part []byte) (message *sharedMessage, offset int, isCreated bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.openMessage == nil || len(w.openMessage.data)+len(part) > maxSharedMessageBytes {
		w.openMessage = newSharedMessage(w.partLabel, part)
		return w.openMessage, 0, true
	}
	offset = len(w.openMessage.data)
	w.openMessage.data = append(w.openMessage.data, part...)
	return w.openMessage, offset, false
}

func (w *sharedWriter) closeMessage(message *sharedMessage) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.openMessage == message {
		w.openMessage = nil
	}
}

func (w *sharedWriter) writeMessage(ctx context.Context, message *sharedMessage) {
	defer close(message.done)
	w.appendSemaphore <- struct{}{}
	w.closeMessage(message)
	message.location, message.err = w.writer.Append(ctx, message.label, message.data)
	<-w.appendSemaphore
	if message.err == nil {
		message.err = w.verifyMessage(ctx, message.location, message.data)
	}
}

func (w *sharedWriter) verifyMessage(ctx context.Context, location archive.Location, expected []byte) error {
	actual, err := archive.ReadMessage(ctx, w.dependencies.Drives, locateOnlineShards(w.dependencies, location.ExtentID), location.Block)
	if err == nil && !bytes.Equal(actual, expected) {
		return fmt.Errorf("the message at block %d of extent %#x differs from what was written", location.Block, location.ExtentID)
	}
	return err
}

// SealDueExtents is called between batches of checkpoints. It waits for an append of the key ring, which belongs to no batch.
func (w *sharedWriter) SealDueExtents(ctx context.Context, maxAge time.Duration) error {
	w.appendSemaphore <- struct{}{}
	defer func() { <-w.appendSemaphore }()
	return w.writer.SealDueExtents(ctx, maxAge)
}

// locateOnlineShards omits the drives for which a read would only wait.
func locateOnlineShards(dependencies extent.Dependencies, extentID uint64) []drive.Shard {
	clusterMap := dependencies.Source.Map()
	return slices.DeleteFunc(extent.LocateShards(clusterMap, extentID), func(shard drive.Shard) bool {
		return !clusterMap.IsDriveOnline(shard.DriveID) || !dependencies.Drives.IsReachable(shard.NodeID)
	})
}
