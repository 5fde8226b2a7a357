// Package state is the replicated state machine of the control group: the cluster map, the extent
// table with its work indexes and summaries, and the results of recent requests.
//
// Invariants:
//  1. The rows depend only on the sequence of commands. A rejected command changes no map entity
//     and no extent.
//  2. A request takes effect at most once while its result is among the last resultRetention.
//  3. Extent IDs and bucket IDs are never reused, and the cluster ID never changes.
//  4. A group's generation rises exactly when it enters state FENCING, and its drives change only in
//     that state. The same command marks the slot missing in every extent that was not copied to the new drive.
//  5. An extent is never reopened, and its length and geometry are recorded once.
//  6. The work indexes and the summaries change in the same batch as the extent rows.
package state

import (
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
)

// FormatVersion is the version of the commands and of the rows.
const FormatVersion = 1

// resultRetention is the number of results kept to recognize retried requests.
const resultRetention = 1 << 18

// ErrDamagedCommand is the result of a command that was skipped. Its sender repeats it.
var ErrDamagedCommand = errors.New("the command does not match its sender's checksum")

// Reader reads rows. Values are valid until the next call.
type Reader interface {
	Get(key []byte) (value []byte, found bool, err error)
	Scan(span replication.Span, visit func(key, value []byte) error) error
}

// Writer is a Reader that sees its own writes.
type Writer interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Machine is the state of one replica. Execute and Commit are called serially; Map and the
// summary getters may be called concurrently with them, and return the state of the last Commit.
type Machine struct {
	counters       *controlpb.Counters
	workingMap     *cluster.Map
	dirtySummaries map[uint32]*clusterpb.GroupSummary
	// unwrittenSummaries are those of dirtySummaries whose rows are outdated.
	unwrittenSummaries map[uint32]*clusterpb.GroupSummary

	mutex        sync.Mutex
	publishedMap *cluster.Map
	summaries    map[uint32]*clusterpb.GroupSummary // the values are immutable
}

// WriteInitialRows writes the state of a new cluster, whose map is initial.
func WriteInitialRows(writer Writer, initial *clusterpb.MapUpdate) error {
	machine := newMachine()
	if err := machine.storeMapChange(writer, initial.CloneVT()); err != nil {
		return err
	}
	return machine.Commit(writer)
}

func newMachine() *Machine {
	return &Machine{
		counters:           &controlpb.Counters{FormatVersion: FormatVersion},
		workingMap:         cluster.NewEmptyMap(),
		dirtySummaries:     map[uint32]*clusterpb.GroupSummary{},
		unwrittenSummaries: map[uint32]*clusterpb.GroupSummary{},
		summaries:          map[uint32]*clusterpb.GroupSummary{},
	}
}

// Load returns the machine whose rows reader holds.
func Load(reader Reader) (*Machine, error) {
	machine := newMachine()
	if _, err := readRow(reader, []byte{prefixCounters}, machine.counters); err != nil {
		return nil, err
	}
	if version := machine.counters.FormatVersion; version != FormatVersion {
		return nil, fmt.Errorf("control rows have format version %d, expected %d", version, FormatVersion)
	}
	// Each row is a MapUpdate with one entity, and decoding into one message concatenates them.
	update := &clusterpb.MapUpdate{Version: machine.counters.MapVersion}
	err := reader.Scan(buildPrefixSpan(prefixMapEntity), func(_, value []byte) error { return update.UnmarshalVT(value) })
	if err != nil {
		return nil, fmt.Errorf("load the cluster map: %w", err)
	}
	if machine.workingMap, err = machine.workingMap.Apply(update); err != nil {
		return nil, err
	}
	machine.publishedMap = machine.workingMap
	err = reader.Scan(buildPrefixSpan(prefixSummary), func(_, value []byte) error {
		summary := &clusterpb.GroupSummary{}
		if err := summary.UnmarshalVT(value); err != nil {
			return err
		}
		machine.summaries[summary.GroupId] = summary
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("load the group summaries: %w", err)
	}
	return machine, nil
}

// ReadMapVersion returns the version of the map whose rows reader holds.
func ReadMapVersion(reader Reader) (uint64, error) {
	counters := &controlpb.Counters{}
	_, err := readRow(reader, []byte{prefixCounters}, counters)
	return counters.MapVersion, err
}

// Map returns the cluster map. It is at least as new as any view opened before the call.
func (m *Machine) Map() *cluster.Map {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.publishedMap
}

// Snapshot returns the map and the summaries, by group, as of the same command.
func (m *Machine) Snapshot() (*cluster.Map, map[uint32]*clusterpb.GroupSummary) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.publishedMap, maps.Clone(m.summaries)
}

// Apply implements replication.StateMachine. The result is a *controlpb.Result, or ErrDamagedCommand.
func (m *Machine) Apply(batch *replication.Batch, encoded []byte) (any, error) {
	command, err := DecodeCommand(encoded)
	if err != nil {
		return nil, fmt.Errorf("decode the control command at index %d: %w", batch.Index(), err)
	}
	if command.IsDamaged() {
		return ErrDamagedCommand, nil
	}
	result, err := m.Execute(batch, command)
	if err != nil {
		return nil, err
	}
	if command.GetRecordTime() != nil && len(command.RequestId) == 0 { // A write of the unchanged counters would enter the change log.
		return result, nil
	}
	return result, m.writeCachedRows(batch) // The change digest does not cover the writes of Flush.
}

// DecodeCommand refuses a command with an operation, a field or an enum value that this release lacks.
func DecodeCommand(encoded []byte) (*controlpb.Command, error) {
	command := &controlpb.Command{}
	if err := release.CheckEncoding(command, encoded); err != nil {
		return nil, err
	}
	return command, command.UnmarshalVT(encoded)
}

// Flush implements replication.StateMachine.
func (m *Machine) Flush(*replication.Batch) error {
	m.publishState()
	return nil
}

// Execute applies command, which it may modify and retain. An error is a failure of the store.
func (m *Machine) Execute(writer Writer, command *controlpb.Command) (*controlpb.Result, error) {
	if command.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("control command has format version %d, expected %d", command.FormatVersion, FormatVersion)
	}
	if len(command.RequestId) == 0 {
		return m.executeOperation(writer, command)
	}
	resultKey := append([]byte{prefixResult}, command.RequestId...)
	result := &controlpb.Result{}
	if found, err := readRow(writer, resultKey, result); err != nil || found {
		return result, err
	}
	result, err := m.executeOperation(writer, command)
	if err != nil {
		return nil, err
	}
	return result, m.storeResult(writer, resultKey, result)
}

func (m *Machine) executeOperation(writer Writer, command *controlpb.Command) (result *controlpb.Result, err error) {
	switch operation := command.Operation.(type) {
	case *controlpb.Command_ChangeMap:
		result, err = m.changeMap(writer, operation.ChangeMap, command.NowMs, command.BucketIdIncrement)
	case *controlpb.Command_Allocate:
		result, err = m.allocateExtents(writer, operation.Allocate, command.NowMs)
	case *controlpb.Command_Seal:
		result, err = m.sealExtent(writer, operation.Seal, command.NowMs)
	case *controlpb.Command_Renew:
		result, err = m.renewExtents(writer, operation.Renew)
	case *controlpb.Command_Update:
		result, err = m.updateExtent(writer, operation.Update, command.NowMs)
	case *controlpb.Command_DeleteExtentId:
		result, err = m.deleteExtent(writer, operation.DeleteExtentId, command.ExpectedQuarantinedMs)
	case *controlpb.Command_Hints:
		result, err = &controlpb.Result{}, m.applyHints(writer, operation.Hints)
	case *controlpb.Command_RestoreBucketId:
		result, err = m.restoreBucket(writer, operation.RestoreBucketId, command.NowMs)
	case *controlpb.Command_RevokeKeys:
		result, err = &controlpb.Result{}, m.revokeKeys(writer, operation.RevokeKeys)
	case *controlpb.Command_RecordTime:
		result, err = &controlpb.Result{}, writeRow(writer, []byte{prefixTimeRecord}, operation.RecordTime)
	default:
		result = reject(controlpb.Result_INVALID, "the command has no operation")
	}
	if err != nil {
		return nil, err
	}
	result.MapVersion = m.workingMap.Version
	return result, nil
}

// storeResult adds a result and removes the one that was stored resultRetention results earlier.
func (m *Machine) storeResult(writer Writer, resultKey []byte, result *controlpb.Result) error {
	orderKey := buildKey(prefixResultOrder, m.counters.ResultCount%resultRetention)
	if m.counters.ResultCount >= resultRetention {
		expiredKey, found, err := writer.Get(orderKey)
		if err != nil {
			return fmt.Errorf("read control row %x: %w", orderKey, err)
		}
		if found {
			writer.Delete(expiredKey)
		}
	}
	m.counters.ResultCount++
	writer.Set(orderKey, resultKey)
	if result.Detail != "" && m.workingMap.StoredVersion() >= release.ControlErasure { // See dropStoredDetails.
		result = result.CloneVT()
		result.Detail = ""
	}
	return writeRow(writer, resultKey, result)
}

// Commit writes the rows that Execute keeps in memory, and publishes the map and the summaries.
func (m *Machine) Commit(writer Writer) error {
	if err := m.writeCachedRows(writer); err != nil {
		return err
	}
	m.publishState()
	return nil
}

func (m *Machine) writeCachedRows(writer Writer) error {
	for groupID, summary := range m.unwrittenSummaries {
		if err := writeRow(writer, buildKey(prefixSummary, uint64(groupID)), summary); err != nil {
			return err
		}
	}
	clear(m.unwrittenSummaries)
	return writeRow(writer, []byte{prefixCounters}, m.counters)
}

func (m *Machine) publishState() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.publishedMap = m.workingMap
	maps.Copy(m.summaries, m.dirtySummaries)
	clear(m.dirtySummaries)
}

func reject(code controlpb.Result_Code, format string, arguments ...any) *controlpb.Result {
	return &controlpb.Result{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

func readRow(reader Reader, key []byte, row message) (found bool, err error) {
	value, found, err := reader.Get(key)
	if found && err == nil {
		err = row.UnmarshalVT(value)
	}
	if err != nil {
		return false, fmt.Errorf("read control row %x: %w", key, err)
	}
	return found, nil
}

func writeRow(writer Writer, key []byte, row message) error {
	value, err := row.MarshalVT()
	if err != nil {
		return fmt.Errorf("encode control row %x: %w", key, err)
	}
	writer.Set(key, value)
	return nil
}
