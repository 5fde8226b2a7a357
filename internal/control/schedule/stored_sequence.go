package schedule

import (
	"slices"

	"github.com/tristore/tristore/internal/erasure"
)

// FindStoredExtentSequence returns the highest sequence number of an extent that two drives have reached: one drive's report
// is no proof. It is known once some group is writable, and each such group is writable on the drives that have reported.
// Those then share two drives with every acknowledged stripe of the group.
func FindStoredExtentSequence(o *Observation) (sequence uint64, isKnown bool) {
	hasReported := map[uint64]bool{}
	sequences := []uint64{0, 0}
	for _, node := range o.Nodes {
		for _, report := range node.Heartbeat.GetDrives() {
			hasReported[report.Id] = !report.Listing && report.Failure == ""
			sequences = append(sequences, report.LastExtentSequence)
		}
	}
	for _, group := range o.Map.Groups {
		if !erasure.CanGroupAcknowledge(len(group.DriveIds), o.Map.FindOnlineSlots(group)) {
			continue
		}
		var reported erasure.SlotSet
		for slot, driveID := range group.DriveIds {
			if hasReported[driveID] {
				reported = reported.With(slot)
			}
		}
		if !erasure.CanGroupAcknowledge(len(group.DriveIds), reported) {
			return 0, false
		}
		isKnown = true
	}
	slices.Sort(sequences)
	return sequences[len(sequences)-2], isKnown
}
