package pebblestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// MinKeyByte is the lowest first byte of a caller's key. The ledger and the fingerprints use the keys below it.
const MinKeyByte = 0x01

// Ingestions have their own key, because Pebble blocks all commits while it ingests a table that
// overlaps a memtable.
const (
	batchLedgerKey     = "\x00b"
	ingestionLedgerKey = "\x00i"
)

const (
	ledgerFormatVersion = 1
	maxCommitWeight     = 1 << 20
)

// ledger proves, when the store opens, that it holds every commit on which a surviving commit can
// depend. Pebble does not: it accepts a missing WAL or an older MANIFEST, and replays the later WALs.
//
// A commit is a batch or an ingestion. Each one occupies a stream while it is in progress, so the
// commits of one stream are serial, and there are only as many streams as concurrent commits. Each
// commit includes a merge operand that adds its weight to the held weight of its stream, and that
// requires the weight of all commits that had returned before it began. The merged value therefore
// counts exactly the commits whose rows Pebble finds. If a stream holds less than is required, a commit
// is missing although a later one survived.
//
// A crash cannot cause that, because it loses only a suffix of the WAL, and an ingestion flushes the
// commits that it requires. A store that passes is thus complete, or in a state that a crash could have
// left at an earlier time. See journal/replica-verification.md.
type ledger struct {
	// commitWeight is random for each start, so that the commits after a rollback cannot be mistaken for
	// an equal number of those that it discarded.
	commitWeight uint64

	mutex   sync.Mutex
	streams []commitStream
}

type commitStream struct {
	committedWeight uint64
	isOccupied      bool
}

// load returns ErrCorrupt if database lacks a commit that another one requires.
func (l *ledger) load(database *pebble.DB) (hasIngestion bool, err error) {
	var balances streamBalances
	if _, err := balances.mergeRow(database, batchLedgerKey); err != nil {
		return false, err
	}
	hasIngestion, err = balances.mergeRow(database, ingestionLedgerKey)
	if err != nil {
		return false, err
	}
	for index, balance := range balances {
		if balance.heldWeight != balance.requiredWeight {
			return false, fmt.Errorf("%w: commits are missing before later ones: stream %d has weight %d, expected %d",
				ErrCorrupt, index, balance.heldWeight, balance.requiredWeight)
		}
		l.streams = append(l.streams, commitStream{committedWeight: balance.heldWeight})
	}
	l.commitWeight = 1 + rand.Uint64N(maxCommitWeight)
	return hasIngestion, nil
}

// beginCommit occupies a stream, and returns the operand that the commit must include.
func (l *ledger) beginCommit() (streamIndex int, operand []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	streamIndex = slices.IndexFunc(l.streams, func(stream commitStream) bool { return !stream.isOccupied })
	if streamIndex < 0 {
		streamIndex = len(l.streams)
		l.streams = append(l.streams, commitStream{})
	}
	l.streams[streamIndex].isOccupied = true
	balances := make(streamBalances, len(l.streams))
	for index, stream := range l.streams {
		balances[index].requiredWeight = stream.committedWeight
	}
	balances[streamIndex].heldWeight = l.commitWeight
	balances[streamIndex].requiredWeight += l.commitWeight
	return streamIndex, balances.encode()
}

// endCommit releases the stream of a commit that has succeeded.
func (l *ledger) endCommit(streamIndex int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.streams[streamIndex].committedWeight += l.commitWeight
	l.streams[streamIndex].isOccupied = false
}

type streamBalance struct{ heldWeight, requiredWeight uint64 }

// streamBalances is the value of a ledger key, by stream. It implements pebble.ValueMerger.
type streamBalances []streamBalance

// ledgerMerger has the name of Pebble's default, because every table records that name and Pebble
// refuses a table with another. Only ledger keys have merge operands.
var ledgerMerger = &pebble.Merger{
	Name: pebble.DefaultMerger.Name,
	Merge: func(_, operand []byte) (pebble.ValueMerger, error) {
		balances := &streamBalances{}
		return balances, balances.MergeNewer(operand)
	},
}

func (b *streamBalances) mergeRow(database *pebble.DB, key string) (found bool, err error) {
	value, closer, err := database.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("read ledger key %x: %w", key, err)
	}
	return true, errors.Join(b.MergeNewer(value), closer.Close())
}

// MergeNewer adds the held weights of operand, and keeps the higher required weights.
func (b *streamBalances) MergeNewer(operand []byte) error {
	if len(operand) == 0 || operand[0] != ledgerFormatVersion {
		return fmt.Errorf("ledger operand %x does not have format version %d", operand, ledgerFormatVersion)
	}
	for index, fields := 0, operand[1:]; len(fields) > 0; index++ {
		heldWeight, heldLength := binary.Uvarint(fields)
		requiredWeight, requiredLength := binary.Uvarint(fields[max(heldLength, 0):])
		if heldLength <= 0 || requiredLength <= 0 {
			return fmt.Errorf("%w: ledger operand %x is malformed", ErrCorrupt, operand)
		}
		fields = fields[heldLength+requiredLength:]
		if index == len(*b) {
			*b = append(*b, streamBalance{})
		}
		balance := &(*b)[index]
		balance.heldWeight += heldWeight
		balance.requiredWeight = max(balance.requiredWeight, requiredWeight)
	}
	return nil
}

func (b *streamBalances) MergeOlder(operand []byte) error { return b.MergeNewer(operand) }

func (b *streamBalances) Finish(bool) ([]byte, io.Closer, error) { return b.encode(), nil, nil }

func (b *streamBalances) encode() []byte {
	encoded := append(make([]byte, 0, 1+(len(*b)+1)*binary.MaxVarintLen64), ledgerFormatVersion)
	for _, balance := range *b {
		encoded = binary.AppendUvarint(encoded, balance.heldWeight)
		encoded = binary.AppendUvarint(encoded, balance.requiredWeight)
	}
	return encoded
}
