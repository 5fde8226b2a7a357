package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tristore/tristore/internal/erasure"
)

// Drive describes one data drive.
type Drive struct {
	ID            uint64
	Machine       MachineID
	Site          int
	Rack          string
	CapacityBytes uint64
	// Eligible is true if the drive may receive slots. Other drives only constrain the spread of
	// the groups that they are in.
	Eligible bool
	// Full is true if an eligible drive has no free space at present. It can give up slots, but receives none.
	Full bool
	// UsedBytes is the space that is in use once the drive's rebuilds and moves are complete. It includes the
	// files of former slots, which outlast a move. The model assumes at least the bytes of the drive's slots.
	UsedBytes uint64
	// IsUsageUnknown is true if the drive has not reported UsedBytes. It receives no slot from PlanMoves.
	IsUsageUnknown bool
	// ReserveBytes is the space that clients must leave free. PlanMoves does not count it as free.
	ReserveBytes uint64
	// FormerBytes holds the part of UsedBytes that is in the files of each former slot. A slot that returns reuses its files.
	FormerBytes map[SlotID]uint64
	// ReclaimableBytes is the part of FormerBytes that the drive can delete for a rebuild.
	ReclaimableBytes uint64
}

// SlotID identifies a slot of a group.
type SlotID struct {
	Group uint32
	Slot  int
}

// countAddedBytes returns the space that the drive needs for a slot of group.
func (d *Drive) countAddedBytes(group *Group, slot int) uint64 {
	slotBytes := group.countSlotBytes(d.Site)
	return slotBytes - min(slotBytes, d.FormerBytes[SlotID{group.ID, slot}])
}

// Group describes one placement group.
type Group struct {
	ID        uint32
	Drives    []uint64 // by slot
	SlotBytes uint64   // bytes of one shard of every extent
	// OmittedBytes has, by site, the part of SlotBytes whose extents have no shard there.
	OmittedBytes [SiteCount]uint64
	// SizePercent is the share of new data that the group receives, relative to the other groups.
	SizePercent uint32
	// RebuildingSlots have been replaced, and their drives still receive the shards.
	RebuildingSlots erasure.SlotSet
}

// The sizes of new groups differ, because slots move whole. With equal sizes and a mean of 4.1 slots
// per drive, some drives keep 5 (journal/placement.md).
const (
	minSizePercent = 75
	maxSizePercent = 125
)

// chooseSizePercent spreads any run of consecutive IDs over the range of sizes.
func chooseSizePercent(groupID uint32) uint32 {
	const stride = 31 // The golden section of the 51 sizes.
	return minSizePercent + groupID*stride%(maxSizePercent-minSizePercent+1)
}

// countSlotBytes returns the bytes stored in each slot of g in site.
func (g *Group) countSlotBytes(site int) uint64 { return g.SlotBytes - g.OmittedBytes[site] }

func (g *Group) computeSize() float64 { return float64(g.SizePercent) / 100 }

// failureDomain is a machine or a rack.
type failureDomain struct {
	eligibleBytes float64
	slotCount     int // slots of the group under consideration; zero between calls
	// largeRebuildCount is the sum of that of a machine's drives.
	largeRebuildCount int
}

type driveState struct {
	Drive
	machine, rack *failureDomain
	groups        []*Group
	storedBytes   float64
	totalSize     float64 // of groups
	// The slots that are being rebuilt on the drive, and those among them of at least minSpreadSlotBytes.
	rebuildCount, largeRebuildCount int
	// jitter, in [0, 1), orders drives that have equal slot counts. It is redrawn after every
	// assignment, so that two drives do not share all of their groups.
	jitter  float64
	inGroup bool // member of the group under consideration; false between calls
}

type siteState struct {
	eligibleDrives []*driveState
	eligibleBytes  float64
	machineCount   int              // machines with an eligible drive
	racks          []*failureDomain // those with an eligible drive
}

// Layout is a mutable model of the assignment of group slots to drives. Every choice updates the
// model, so consecutive choices account for each other. It is not safe for concurrent use.
type Layout struct {
	// HasChurn means that deletions have recently changed the loads of drives as much as a move would.
	HasChurn bool

	random *rand.Rand
	drives map[uint64]*driveState
	groups map[uint32]*Group
	sites  [SiteCount]siteState
	// The relative deviations from a site's mean load that need no move, and no exchange of two slots.
	moveTolerance, exchangeTolerance float64
}

// NewLayout returns the model of groups on drives. Groups may name drives that are not listed.
func NewLayout(drives []Drive, groups []Group, random *rand.Rand) *Layout {
	type rackKey struct {
		site int
		name string
	}
	layout := &Layout{
		random: random, moveTolerance: moveTolerance, exchangeTolerance: exchangeTolerance,
		drives: make(map[uint64]*driveState, len(drives)),
		groups: make(map[uint32]*Group, len(groups)),
	}
	machines, racks := map[MachineID]*failureDomain{}, map[rackKey]*failureDomain{}
	for _, drive := range drives {
		state := &driveState{
			Drive:   drive,
			machine: getOrCreateDomain(machines, drive.Machine),
			rack:    getOrCreateDomain(racks, rackKey{drive.Site, drive.Rack}),
			jitter:  random.Float64(),
		}
		layout.drives[drive.ID] = state
		if !drive.Eligible || drive.CapacityBytes == 0 {
			continue
		}
		site, capacity := &layout.sites[drive.Site], float64(drive.CapacityBytes)
		if state.machine.eligibleBytes == 0 {
			site.machineCount++
		}
		if state.rack.eligibleBytes == 0 {
			site.racks = append(site.racks, state.rack)
		}
		site.eligibleDrives = append(site.eligibleDrives, state)
		site.eligibleBytes += capacity
		state.machine.eligibleBytes += capacity
		state.rack.eligibleBytes += capacity
	}
	for _, group := range groups {
		layout.addGroup(group)
	}
	for _, drive := range drives {
		state := layout.drives[drive.ID]
		state.UsedBytes = max(drive.UsedBytes, uint64(state.storedBytes))
	}
	return layout
}

func getOrCreateDomain[Key comparable](domains map[Key]*failureDomain, key Key) *failureDomain {
	if domains[key] == nil {
		domains[key] = &failureDomain{}
	}
	return domains[key]
}

func (l *Layout) addGroup(group Group) {
	added := &Group{ID: group.ID, Drives: make([]uint64, len(group.Drives)), SlotBytes: group.SlotBytes, OmittedBytes: group.OmittedBytes, SizePercent: group.SizePercent}
	l.groups[group.ID] = added
	for slot, driveID := range group.Drives {
		l.assignSlot(added, slot, driveID)
		if group.RebuildingSlots.Contains(slot) {
			l.addRebuild(added, slot)
		}
	}
}

// assignSlot moves the slot from its current drive, if any, to driveID.
func (l *Layout) assignSlot(group *Group, slot int, driveID uint64) {
	slotBytes := group.countSlotBytes(slot % SiteCount)
	if previous := l.drives[group.Drives[slot]]; previous != nil {
		previous.groups = slices.DeleteFunc(previous.groups, func(other *Group) bool { return other == group })
		previous.storedBytes -= float64(slotBytes)
		previous.UsedBytes -= min(previous.UsedBytes, slotBytes)
		previous.totalSize -= group.computeSize()
	}
	group.Drives[slot] = driveID
	if drive := l.drives[driveID]; drive != nil {
		drive.groups = append(drive.groups, group)
		drive.storedBytes += float64(slotBytes)
		drive.UsedBytes += drive.countAddedBytes(group, slot)
		drive.totalSize += group.computeSize()
		drive.jitter = l.random.Float64()
	}
}

// CountMissingGroups returns the number of new groups of the given width after which the mean
// eligible drive is in GroupsPerDrive groups of that kind.
func (l *Layout) CountMissingGroups(width int) int {
	return max(0, l.countEligibleDrives()*GroupsPerDrive-l.countSlots(width)) / width
}

func (l *Layout) countEligibleDrives() (driveCount int) {
	for _, site := range l.sites {
		driveCount += len(site.eligibleDrives)
	}
	return driveCount
}

// countSlots returns the slots of the groups that share their data with new groups of that width.
func (l *Layout) countSlots(width int) (slotCount int) {
	for _, group := range l.groups {
		if group.sharesDataWith(width) {
			slotCount += len(group.Drives)
		}
	}
	return slotCount
}

// sharesDataWith reports whether the data for new groups of that width also goes to g. Gateways write
// to ingest groups of every width, and the repacker to one width.
func (g *Group) sharesDataWith(width int) bool {
	return len(g.Drives) == width || !isWide(width) && !isWide(len(g.Drives))
}

// CreateGroups adds count groups with consecutive IDs from firstID and returns them. It evens out the
// total size of each drive's groups per byte of capacity, whatever they store now. The error wraps
// ErrNoCandidate if a site has too few eligible drives.
func (l *Layout) CreateGroups(firstID uint32, count, width int) ([]Group, error) {
	if count == 0 {
		return nil, nil
	}
	empty := l.copyWithoutData(width)
	for index := range uint32(count) {
		group := Group{ID: firstID + index, Drives: make([]uint64, width), SizePercent: chooseSizePercent(firstID + index)}
		for slot := range width {
			drive, _ := empty.chooseDrive(&group, slot, (*driveState).hasSpace, func(drive *driveState) float64 {
				return (drive.totalSize + drive.jitter) / float64(drive.CapacityBytes)
			})
			if drive == nil {
				return nil, fmt.Errorf("create group %d of width %d: slot %d in site %d: %w", group.ID, width, slot, slot%SiteCount, ErrNoCandidate)
			}
			group.Drives[slot] = drive.ID
		}
		empty.addGroup(group)
	}
	// The spread constraints leave the last groups few choices. Moving empty slots corrects that.
	for len(empty.PlanMoves(count, func(groupID uint32) bool { return groupID >= firstID })) > 0 {
	}
	groups := make([]Group, count)
	for index := range groups {
		groups[index] = *empty.groups[firstID+uint32(index)]
		l.addGroup(groups[index])
	}
	return groups, nil
}

// copyWithoutData returns the model with the groups that share data with that width. They are empty, so their slots move at no cost.
func (l *Layout) copyWithoutData(width int) *Layout {
	var drives []Drive
	for _, id := range slices.Sorted(maps.Keys(l.drives)) {
		drive := l.drives[id].Drive
		drive.UsedBytes, drive.IsUsageUnknown = 0, false
		drives = append(drives, drive)
	}
	var groups []Group
	for _, id := range slices.Sorted(maps.Keys(l.groups)) {
		if group := l.groups[id]; group.sharesDataWith(width) {
			groups = append(groups, Group{ID: id, Drives: group.Drives, SizePercent: group.SizePercent})
		}
	}
	empty := NewLayout(drives, groups, l.random)
	empty.moveTolerance, empty.exchangeTolerance = emptyTolerance, emptyTolerance
	return empty
}

// ReplaceSlot assigns a slot of an existing group to another drive and returns that drive. It
// prefers the drives with the lowest load. The error wraps ErrNoCandidate if no eligible drive in
// the slot's site is outside the group and has space for the slot.
func (l *Layout) ReplaceSlot(groupID uint32, slot int) (uint64, error) {
	group := l.groups[groupID]
	return l.replaceSlot(group, slot, group.newLoadCost(l.sites[slot%SiteCount].computeSlotReservation(reservedFill)), (*driveState).hasSpace)
}

func (l *Layout) replaceSlot(group *Group, slot int, computeCost func(*driveState) float64, hasSpace spaceCheck) (uint64, error) {
	drive, _ := l.chooseDrive(group, slot, hasSpace, computeCost)
	if drive == nil {
		return 0, fmt.Errorf("replace slot %d of group %d in site %d: %w", slot, group.ID, slot%SiteCount, ErrNoCandidate)
	}
	l.assignSlot(group, slot, drive.ID)
	return drive.ID, nil
}

// chooseDestination returns the drive that has the lowest load after it receives the slot.
func (l *Layout) chooseDestination(group *Group, slot int, hasSpace spaceCheck, reservedBytes float64) (*driveState, spreadPenalty) {
	return l.chooseDrive(group, slot, hasSpace, group.newLoadCost(reservedBytes))
}

// newLoadCost returns a function that computes the load of a drive after it receives a slot of g.
func (g *Group) newLoadCost(reservedBytes float64) func(*driveState) float64 {
	return func(drive *driveState) float64 {
		return drive.computeLoad(reservedBytes, g.computeWeight(drive.Site, reservedBytes)+reservedBytes*drive.jitter/2)
	}
}
