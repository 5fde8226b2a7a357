// Package rangestate is the state machine of one index range, and the reads of its rows.
//
// Invariants:
//  1. A mutation changes rows only if the range owns its key when the command is applied, and a
//     read uses only rows that the descriptor of its view owns (I6).
//  2. A mutation with an identity takes effect at most once. Its result is dropped only when the
//     writer's watermark or the epoch floor rejects every duplicate (I7).
//  3. No mutation below the epoch floor takes effect, and the floor never falls (I4).
//  4. Locators move between rows only inside one command, and never between keys (I5).
//  5. A range creates no object in a bucket whose marker is not OPEN (I12).
//  6. Rows and results depend only on the sequence of commands. The proposer alone reports released bytes.
//  7. In a bucket with versioning enabled, only DELETE_VERSION and EXPIRE remove a version.
//  8. No mutation removes a version while a retention or a legal hold applies to it (I23).
//  9. In a bucket with a feed, a command writes the events of its changes to the outbox, or records a gap (I24).
package rangestate

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// Machine applies the commands of one replica, under the rules of replication.StateMachine.
type Machine struct {
	epochFloor uint64
	timeFloor  indexpb.TimeFloor
	// timeFloorChecksum is that of timeFloor as it was loaded or saved.
	timeFloorChecksum uint64
	markers           map[uint64]*indexpb.BucketMarker
	versions          versionState
	outboxes          outboxTable
	results           *resultTable // Nil until a command needs it, so that an idle range costs no memory.
	// outcome is the sum of the digests of the last command's results and admission states, on every replica. It is zero without a checksum.
	outcome uint64
	// storedResults are those of the last command, on the proposer.
	storedResults []StoredResult
	// dependsOnRows is CommandResult.DependsOnRows of the last command.
	dependsOnRows bool
	// admissionStates are those of the last command, on the proposer. revision is that of the next one.
	admissionStates []AdmissionState
	revision        uint64
	// Scratch space.
	mutation        indexpb.Mutation
	rowKey          []byte
	discardedResult indexpb.Result
}

// Load returns the state machine of the replica in view.
func Load(view View) (*Machine, error) {
	floor, err := loadEpochFloor(view)
	if err != nil {
		return nil, err
	}
	m := &Machine{epochFloor: floor, revision: rand.Uint64(), markers: make(map[uint64]*indexpb.BucketMarker)}
	if _, err := loadRow(view.GetLocal, []byte{localTimeFloor}, &m.timeFloor); err != nil {
		return nil, err
	}
	m.timeFloorChecksum = m.computeTimeFloorChecksum()
	if err := m.versions.load(view); err != nil {
		return nil, err
	}
	if err := m.outboxes.load(view); err != nil {
		return nil, err
	}
	return m, scanBucketRows(view, localBucketMarker, func(bucketID uint64, row []byte) error {
		marker := new(indexpb.BucketMarker)
		m.markers[bucketID] = marker
		return indexpb.DecodeRow(row, marker)
	})
}

// Apply executes a command. It returns one result per mutation on the proposer, and none elsewhere.
// It skips a command that does not match its checksum, and then returns no result.
func (m *Machine) Apply(batch Batch, encoded []byte) ([]indexpb.Result, error) {
	m.outcome, m.storedResults, m.admissionStates, m.dependsOnRows = 0, nil, nil, false
	command, err := parseCommand(encoded)
	if errors.Is(err, errDamagedCommand) {
		m.revision++ // The other replicas may have an intact copy.
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if m.results == nil {
		if m.results, err = loadResultTable(batch); err != nil {
			return nil, err
		}
	}
	var results []indexpb.Result
	if batch.IsProposer() {
		results = make([]indexpb.Result, command.mutationCount)
	}

	previousFloor, writer := m.epochFloor, m.results.beginCommand(batch, command.writerID, command.watermark)
	mutation := &m.mutation
	for i := range command.mutationCount {
		if err := command.decodeNext(mutation); err != nil {
			return nil, err
		}
		m.discardedResult = indexpb.Result{}
		change := change{machine: m, batch: batch, mutation: mutation, result: &m.discardedResult}
		if results != nil {
			change.result = &results[i]
		}
		if change.result.Status, err = change.applyOnce(writer); err != nil {
			return nil, fmt.Errorf("apply %v of key %s: %w", mutation.Kind, indexkey.Format(mutation.Key), err)
		}
		if change.isResultStored && results != nil {
			m.storedResults = append(m.storedResults, StoredResult{mutation.Sequence, change.result})
		}
		if command.hasChecksum {
			change.result.Digest = change.result.ComputeMutationDigest(command.writerID, mutation)
			m.outcome += change.result.Digest
			if err := m.recordAdmissionState(batch, mutation, change.revealsTimeFloor()); err != nil {
				return nil, err
			}
			isUnconditional := (mutation.Kind == indexpb.Mutation_PUT || mutation.Kind == indexpb.Mutation_DELETE) && mutation.Arguments == nil
			dependsOnStoredResults := change.isRepeated || mutation.Ambiguous // This replica may have lost the first attempt's result.
			m.dependsOnRows = m.dependsOnRows || !isUnconditional || dependsOnStoredResults || change.result.Status != indexpb.Status_OK
		}
	}
	m.outboxes.finishCommand(batch)
	if m.epochFloor > previousFloor {
		m.results.dropWritersBelow(batch, m.epochFloor)
	}
	return results, nil
}

// Flush writes the rows that the machine caches in memory. It precedes the commit of batch.
func (m *Machine) Flush(batch Batch) {
	if m.results != nil {
		m.results.saveChanges(batch)
	}
	m.versions.finishBatch(batch)
	m.outboxes.finishBatch(batch)
}

// change is the application of one mutation.
type change struct {
	machine        *Machine
	batch          Batch
	mutation       *indexpb.Mutation
	result         *indexpb.Result
	timeMs         int64 // Set by assignTime, unless the mutation has no time.
	isResultStored bool
	isRepeated     bool // The result is the stored one of an earlier attempt.
}

func (c *change) applyOnce(writer *indexpb.WriterResults) (indexpb.Status, error) {
	mutation := c.mutation
	if !GetSpan(c.batch.Descriptor()).Contains(mutation.Key) {
		return indexpb.Status_WRONG_OWNER, nil
	}
	if mutation.Kind == indexpb.Mutation_RAISE_EPOCH_FLOOR {
		return c.raiseEpochFloor(), nil
	}
	if mutation.Kind == indexpb.Mutation_RECORD_SPLIT {
		return c.recordSplit()
	}
	if mutation.Kind == indexpb.Mutation_RECORD_PASS {
		return c.recordPass(), nil
	}
	if mutation.Kind == indexpb.Mutation_ADVANCE_TIME {
		c.raiseTimeFloor(mutation.ModifiedMs)
		return indexpb.Status_OK, nil
	}
	if len(mutation.Key) < indexkey.BucketIDSize {
		return indexpb.Status_INVALID, nil
	}
	if mutation.Kind == indexpb.Mutation_CONFIGURE_BUCKET {
		return c.configureBucket()
	}
	if mutation.Kind == indexpb.Mutation_TRIM_OUTBOX {
		return c.trimOutbox()
	}
	if !mutation.Kind.HasIdentity() {
		return c.changeBucketMarker()
	}
	c.result.ConfigurationVersion = c.getConfiguration().GetVersion()
	if status, found := findResult(writer, mutation.Sequence); found {
		if raisedMs := findRaisedTime(writer, mutation.Sequence); raisedMs != 0 {
			c.result.Details = &indexpb.Details{ModifiedMs: raisedMs}
		}
		c.isResultStored, c.isRepeated = true, true
		return status, nil
	}
	if mutation.Sequence < writer.Watermark {
		return indexpb.Status_BELOW_WATERMARK, nil
	}
	if mutation.Epoch < c.machine.epochFloor {
		return indexpb.Status_BELOW_EPOCH_FLOOR, nil
	}
	if status := c.checkBucket(); status != indexpb.Status_OK {
		return status, nil
	}
	status, err := c.changeRows()
	c.machine.results.recordResult(writer, mutation, status)
	c.isResultStored = true
	if mutation.HasFinalTime && c.isObjectTimeRaised() {
		c.machine.results.recordRaisedTime(writer, mutation.Sequence, c.timeMs)
	}
	return status, err
}

func (c *change) changeRows() (indexpb.Status, error) {
	if status, err := c.checkVersioningConditions(); status != indexpb.Status_OK || err != nil {
		return status, err
	}
	if status := c.checkObjectLockEnabled(); status != indexpb.Status_OK {
		return status, nil
	}
	if status := c.assignTime(); status != indexpb.Status_OK {
		return status, nil
	}
	if status, err := c.markProvisionalTime(); status != indexpb.Status_OK || err != nil {
		return status, err
	}
	switch c.mutation.Kind {
	case indexpb.Mutation_CONFIRM_TIME:
		return c.confirmTime()
	case indexpb.Mutation_PUT, indexpb.Mutation_DELETE:
		return c.putOrDeleteObject()
	case indexpb.Mutation_REPLACE_METADATA:
		return c.replaceMetadata()
	case indexpb.Mutation_DELETE_VERSION:
		return c.deleteVersion()
	case indexpb.Mutation_RESTORE_VERSION:
		return c.restoreVersion()
	case indexpb.Mutation_SET_TAGS:
		return c.setTags()
	case indexpb.Mutation_SET_RETENTION, indexpb.Mutation_SET_LEGAL_HOLD:
		return c.setLock()
	case indexpb.Mutation_EXPIRE:
		return c.expire()
	case indexpb.Mutation_RELOCATE:
		return c.relocate()
	case indexpb.Mutation_CREATE_UPLOAD:
		c.batch.Set(c.makeUploadKey(), c.mutation.Row)
		return indexpb.Status_OK, nil
	case indexpb.Mutation_PUT_PART:
		return c.putPart()
	case indexpb.Mutation_COMPLETE_UPLOAD:
		return c.completeUpload()
	case indexpb.Mutation_ABORT_UPLOAD:
		return c.abortUpload()
	default:
		return indexpb.Status_INVALID, nil
	}
}

func (c *change) raiseEpochFloor() indexpb.Status {
	if floor := c.mutation.Epoch; floor > c.machine.epochFloor {
		c.machine.epochFloor = floor
		c.batch.SetLocal([]byte{localEpochFloor}, indexpb.EncodeRow(&indexpb.EpochFloor{Epoch: floor}))
	}
	c.result.Details = &indexpb.Details{NextKey: c.batch.Descriptor().EndKey}
	return indexpb.Status_OK
}

// release adds locators, which no row holds any longer, to the proposer's result.
func (c *change) release(locators []*clusterpb.Locator) {
	if !c.batch.IsProposer() {
		return
	}
	// Consecutive locators of an object alternate between the few extents that its writer has open.
	const searchLength = 16
	for _, locator := range locators {
		recent := c.result.Released[max(0, len(c.result.Released)-searchLength):]
		if i := slices.IndexFunc(recent, func(e *clusterpb.ExtentBytes) bool { return e.ExtentId == locator.ExtentId }); i >= 0 {
			recent[i].Bytes += uint64(locator.Length)
		} else {
			c.result.Released = append(c.result.Released, &clusterpb.ExtentBytes{ExtentId: locator.ExtentId, Bytes: uint64(locator.Length)})
		}
	}
}
