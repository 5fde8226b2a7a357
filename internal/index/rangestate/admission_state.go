package rangestate

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// AdmissionState identifies all that the success of an unconditional write of one bucket depends on: the range's keys
// and epoch floor, and the bucket's marker and configuration. Its digest is part of the outcome of the write's entry.
// A cross-check of that entry therefore confirms the state, and with it every later write that has an equal one.
type AdmissionState struct {
	digest uint64
	// revision is local to a Machine. It also tells states apart if the machine has failed to make a change.
	revision uint64
	// coversTimeFloor means that the write has reported the time floor in its result. Equal floors stay equal, so the digest
	// need not change with each second.
	coversTimeFloor bool
}

// recordAdmissionState follows the application of mutation.
func (m *Machine) recordAdmissionState(batch Batch, mutation *indexpb.Mutation, coversTimeFloor bool) {
	if !mutation.Kind.HasIdentity() {
		if !mutation.Kind.KeepsObjectState() {
			m.revision++
		}
		return
	}
	if len(mutation.Key) < indexkey.BucketIDSize {
		return
	}
	bucketID := indexkey.BucketID(mutation.Key)
	configuration := m.versions.configurations[bucketID]
	fields := [...]uint64{
		bucketID, batch.Descriptor().Generation, m.epochFloor, uint64(m.markers[bucketID].GetState()),
		configuration.GetVersion(), uint64(configuration.GetVersioning()),
	}
	encoded := make([]byte, 0, 8*len(fields))
	for _, field := range fields {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	state := AdmissionState{xxhash.Sum64(encoded), m.revision, coversTimeFloor}
	m.outcome += state.digest
	if batch.IsProposer() && !slices.Contains(m.admissionStates, state) {
		m.admissionStates = append(m.admissionStates, state)
	}
}
