package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/erasure"
)

const (
	// spareMachinesPerSite lie outside each wide group, so that repair and drains keep one slot per machine.
	spareMachinesPerSite = 2
	// Beside wide groups, ingest groups hold only the last hours' data, but each still adds to the probability that
	// some object is unreadable. Beyond minIngestGroups, a drive is therefore in few of them (journal/repacking.md).
	ingestGroupsPerDrive = 2
	minIngestGroups      = 256
)

func isWide(width int) bool { return width > erasure.MaxIngestWidth }

// ChooseGroupWidths returns the widths of the groups for ingest and for repacked extents, given their settings.
// For a setting of zero, it returns the widest code that the topology supports.
func (t Topology) ChooseGroupWidths(ingestSetting, repackSetting int) (ingestWidth, repackWidth int) {
	ingestWidth = cmp.Or(ingestSetting, t.DefaultGroupWidth())
	sites := t.countResources()
	machineCount := min(sites[0].storageMachines, sites[1].storageMachines, sites[2].storageMachines)
	repackWidth = ingestWidth
	for _, width := range erasure.WideWidths() {
		if machineCount >= width/SiteCount+spareMachinesPerSite {
			repackWidth = width
		}
	}
	return ingestWidth, cmp.Or(repackSetting, repackWidth)
}

// ValidateRepackWidth returns an error unless width is that of an ingest group or of a wide group.
func ValidateRepackWidth(width int) error {
	widths := append([]int{NarrowWidth, MediumWidth, WideWidth}, erasure.WideWidths()...)
	if !slices.Contains(widths, width) {
		return fmt.Errorf("group width is %d, expected one of %v", width, widths)
	}
	return nil
}

// CheckRepackWidth returns an error if a site has too few drives for a group of that width.
func (t Topology) CheckRepackWidth(width int) error {
	for index, site := range t.countResources() {
		if site.drives < width/SiteCount {
			return fmt.Errorf("setting repack_group_width is %d, which needs %d data drives per site; site %q has %d",
				width, width/SiteCount, t.SiteNames[index], site.drives)
		}
	}
	return nil
}

// CreateMissingGroups adds the missing ingest groups, and the wide ones if repackWidth is wide. Their IDs follow
// those of the existing groups. With an error of CreateGroups, it returns the groups that it has added.
func (l *Layout) CreateMissingGroups(ingestWidth, repackWidth int) ([]Group, error) {
	count := l.CountMissingGroups(ingestWidth)
	if !isWide(repackWidth) {
		return l.CreateGroups(l.findNextGroupID(), count, ingestWidth)
	}
	slotLimit := max(l.countEligibleDrives()*ingestGroupsPerDrive, minIngestGroups*ingestWidth)
	count = min(count, max(0, slotLimit-l.countSlots(ingestWidth))/ingestWidth)
	ingest, err := l.CreateGroups(l.findNextGroupID(), count, ingestWidth)
	if err != nil {
		return nil, err
	}
	wide, err := l.CreateGroups(l.findNextGroupID(), l.CountMissingGroups(repackWidth), repackWidth)
	return append(ingest, wide...), err
}

// findNextGroupID skips the IDs that a metadata recovery has left unused.
func (l *Layout) findNextGroupID() uint32 {
	var lastID uint32
	for groupID := range l.groups {
		lastID = max(lastID, groupID)
	}
	return lastID + 1
}
