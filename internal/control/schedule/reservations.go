package schedule

import "github.com/tristore/tristore/internal/cluster/clusterpb"

// reservationPeriodMs covers the time until the reports of drives show an output of the repacker.
const reservationPeriodMs = 5000

// minOutputBytesPerMs estimates how long the repacker needs for an output.
const minOutputBytesPerMs = 7000

// reservation is the space of a recently allocated output. It covers the time before the summaries show the output,
// and that between its seal and the next reports of the drives.
type reservation struct {
	groupID     uint32
	outputBytes uint64
	startMs     int64
}

// reserveOpenOutputs deducts the outputs without a seal, however old they are and whichever leader allocated them.
func (g *writableGroup) reserveOpenOutputs(summary *clusterpb.GroupSummary) {
	for _, class := range summary.GetClasses() {
		g.reservedBytes += class.ReservedBytes
	}
	slotBytes := g.computeSlotBytes(float64(g.reservedBytes))
	for _, load := range g.drives {
		load.writableBytes -= slotBytes
	}
}

func (a *Allocator) addReservation(added reservation) {
	group, ageMs := a.byID[added.groupID], a.nowMs-added.startMs
	if group == nil || added.outputBytes == 0 || ageMs < 0 || ageMs > reservationPeriodMs+int64(added.outputBytes/minOutputBytesPerMs) {
		return
	}
	a.reservations = append(a.reservations, added)
	var matchedBytes uint64
	if ageMs > reservationPeriodMs { // The summary has the output by now, unless it is sealed.
		matchedBytes = min(added.outputBytes, group.reservedBytes)
		group.reservedBytes -= matchedBytes
	}
	slotBytes := group.computeSlotBytes(float64(added.outputBytes - matchedBytes))
	for _, load := range group.drives {
		load.writableBytes -= slotBytes // The reserve has no slack, so this lasts until the output is written.
		if ageMs <= reservationPeriodMs {
			load.spareBytes -= slotBytes
		}
	}
}

// InheritReservations accounts for the recent choices of previous, which may be nil.
func (a *Allocator) InheritReservations(previous *Allocator) {
	if previous != nil {
		for _, inherited := range previous.reservations {
			a.addReservation(inherited)
		}
	}
}
