package replicator

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	journalEntryBytes = 8
	// gapStep is the step of an entry which states that a restoration has skipped a version of the key.
	gapStep = "gap"
)

// restoreJournal is a local file with a hash of each step that a restoration has seen in one destination. S3 keeps no trace
// of a deletion by version ID, so nothing else tells such a version from one that was never restored. Concurrent runs can share the file.
type restoreJournal struct {
	file *os.File
	// formerHashes is sorted, and has the entries that existed when the file was opened.
	formerHashes []uint64
}

// openRestoreJournal follows a check of the destination's versioning. A gateway's bucket has one journal under all its URLs.
func openRestoreJournal(ctx context.Context, directory string, destination *RemoteBucket) (*restoreJournal, error) {
	id := cmp.Or(destination.traits.Load().bucketID, xxhash.Sum64String(*destination.client.Options().BaseEndpoint))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	flags := os.O_RDWR | os.O_CREATE | os.O_APPEND
	if destination.traits.Load().bucketID == 0 { // Only its emptiness shows that such a bucket was created again.
		if firstKey, err := destination.listVersions("", "", 1).peekKey(ctx); firstKey == "" && err == nil {
			flags |= os.O_TRUNC
		}
	}
	file, err := os.OpenFile(filepath.Join(directory, fmt.Sprintf("%s-%x", filepath.Base(*destination.name), id)), flags, 0o600)
	if err != nil {
		return nil, err
	}
	j := &restoreJournal{file: file}
	var entry [journalEntryBytes]byte
	for reader := bufio.NewReader(file); ; j.formerHashes = append(j.formerHashes, binary.BigEndian.Uint64(entry[:])) {
		if _, err = io.ReadFull(reader, entry[:]); err != nil {
			break
		}
	}
	if errors.Is(err, io.ErrUnexpectedEOF) { // A full drive has cut the last entry.
		err = file.Truncate(int64(journalEntryBytes * len(j.formerHashes)))
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, file.Close())
	}
	slices.Sort(j.formerHashes)
	return j, nil
}

func (j *restoreJournal) close() error { return errors.Join(j.file.Sync(), j.file.Close()) }

func hashJournalEntry(key, step string) uint64 { return xxhash.Sum64String(step + "\n" + key) }

// hasEntry ignores the entries of this run.
func (j *restoreJournal) hasEntry(key, step string) bool {
	_, exists := slices.BinarySearch(j.formerHashes, hashJournalEntry(key, step))
	return exists
}

func (j *restoreJournal) addEntry(key, step string) error {
	if j.hasEntry(key, step) {
		return nil
	}
	_, err := j.file.Write(binary.BigEndian.AppendUint64(nil, hashJournalEntry(key, step)))
	return err
}

// formatStep identifies a delete marker by the version below it.
func (k *keyRestoration) formatStep(index int) string {
	if k.steps[index].isDeleteMarker {
		return "marker " + k.formatStep(index-1)
	}
	return fmt.Sprint(k.steps[index].origin.versionIdentity)
}

// checkJournal follows matchPresent. It returns a conflict if the destination lacks a step that it had in an earlier run.
func (k *keyRestoration) checkJournal(present []*remoteVersion) error {
	key, isPresent := k.history.key, map[int]bool{}
	if len(present) == 0 && k.journal.hasEntry(key, gapStep) { // That is the remedy for errLacksOlder.
		return nil
	}
	for _, version := range present {
		index := k.stepsByID[version.versionID]
		if version.isDeleteMarker {
			index = len(k.steps) - 1
		} else if version.isOriginalOf(k.steps[index].origin) {
			isPresent[index] = true
			continue
		}
		// The run that wrote it may have been killed before its entry.
		if err := k.journal.addEntry(key, k.formatStep(index)); err != nil {
			return err
		}
		isPresent[index] = true
	}
	for index := range k.steps {
		if !isPresent[index] && k.journal.hasEntry(key, k.formatStep(index)) {
			return conflictError{fmt.Errorf("a version or delete marker that an earlier run restored was deleted by its ID, so nothing was added; to restore it again, delete the file %s",
				k.journal.file.Name())}
		}
	}
	return nil
}
