package rangestate

import (
	"encoding/binary"
	"errors"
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
func (m *Machine) recordAdmissionState(batch Batch, mutation *indexpb.Mutation, coversTimeFloor bool) error {
	if !mutation.Kind.HasIdentity() {
		if !mutation.Kind.KeepsObjectState() {
			m.revision++
		}
		return nil
	}
	if len(mutation.Key) < indexkey.BucketIDSize {
		return nil
	}
	bucketID := indexkey.BucketID(mutation.Key)
	marker, configuration, err := m.findBucketState(batch, mutation.Key)
	if err != nil {
		return err
	}
	fields := [...]uint64{
		bucketID, batch.Descriptor().Generation, m.epochFloor, uint64(marker.GetState()),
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
	return nil
}

// findBucketState returns the marker and the configuration of the bucket of key. Those of another range's bucket are not
// loaded, but release 0.5.0 includes them in the outcome of a misrouted write, so it reads any that are still stored.
func (m *Machine) findBucketState(batch Batch, key []byte) (*indexpb.BucketMarker, *indexpb.BucketConfiguration, error) {
	bucketID := indexkey.BucketID(key)
	if overlapsBucket(GetSpan(batch.Descriptor()), key[:indexkey.BucketIDSize]) {
		return m.markers[bucketID], m.versions.configurations[bucketID], nil
	}
	marker, configuration := new(indexpb.BucketMarker), new(indexpb.BucketConfiguration)
	_, markerErr := loadRow(batch.GetLocal, makeMarkerKey(bucketID), marker)
	_, configurationErr := loadRow(batch.GetLocal, makeConfigurationKey(bucketID), configuration)
	return marker, configuration, errors.Join(markerErr, configurationErr)
}
