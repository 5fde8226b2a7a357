package erasure

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrInvalidGeometry reports a malformed geometry, or one that cannot satisfy the durability rule.
var ErrInvalidGeometry = errors.New("invalid erasure geometry")

// Geometry is the erasure code of one extent, in the form that locators, extent rows and unit headers
// store: bits 0-7 hold the data shard count k, bits 8-15 the width of the placement group, bits 16-17
// the excluded site plus one (0 if all sites are used), and bit 18 selects local parity over Reed-Solomon.
// Call Validate on a value that was read from a disk or the network. The zero value is invalid.
type Geometry uint32

const localParityFlag Geometry = 1 << 18

// NewGeometry returns the three-site Reed-Solomon geometry with dataShards data shards on a group of width slots.
func NewGeometry(dataShards, width int) (Geometry, error) {
	if dataShards < 1 || dataShards > MaxWidth || width < 1 || width > MaxWidth {
		return 0, fmt.Errorf("%w: data shard count %d and width %d must be in 1..%d", ErrInvalidGeometry, dataShards, width, MaxWidth)
	}
	geometry := Geometry(dataShards | width<<8)
	return geometry, geometry.Validate()
}

// DefaultGeometry returns the three-site local-parity geometry of a group of width slots: half of them hold data,
// and more in one of WideWidths. The result is valid if width is a positive multiple of SiteCount, at most MaxWidth.
func DefaultGeometry(width int) Geometry {
	return Geometry(cmp.Or(wideDataShards[width], width/2)|width<<8) | localParityFlag
}

// wideDataShards holds k by width, for the groups of repacked extents.
var wideDataShards = map[int]int{63: 34, 96: 54, 144: 84}

// WideWidths returns the widths whose DefaultGeometry stores less than two bytes per byte, in ascending order.
func WideWidths() []int { return slices.Sorted(maps.Keys(wideDataShards)) }

// MaxIngestWidth is the width of the widest groups to which gateways write. Those of WideWidths exceed it.
const MaxIngestWidth = 36

// TwoSiteGeometry returns the geometry for writes to a group of width slots while excludedSite is
// unreachable. Both other sites hold the same shards, of which two are parity. It fails for width 3, where
// two sites cannot satisfy the durability rule.
func TwoSiteGeometry(width, excludedSite int) (Geometry, error) {
	geometry, err := newTwoSiteGeometry(width/SiteCount-2, width, excludedSite)
	return geometry | localParityFlag, err
}

func newTwoSiteGeometry(dataShards, width, excludedSite int) (Geometry, error) {
	if excludedSite < 0 || excludedSite >= SiteCount {
		return 0, fmt.Errorf("%w: excluded site %d must be in 0..%d", ErrInvalidGeometry, excludedSite, SiteCount-1)
	}
	geometry, err := NewGeometry(max(1, dataShards), width)
	if err != nil {
		return 0, err
	}
	geometry |= Geometry(excludedSite+1) << 16
	return geometry, geometry.Validate()
}

// GroupGeometries returns every geometry that writers use on a group of width slots, in their order of
// preference. It ends with ReedSolomonGeometries.
func GroupGeometries(width int) []Geometry {
	geometries := []Geometry{DefaultGeometry(width)}
	for site := range SiteCount {
		if geometry, err := TwoSiteGeometry(width, site); err == nil {
			geometries = append(geometries, geometry)
		}
	}
	reedSolomon := ReedSolomonGeometries(width)
	for _, geometry := range reedSolomon {
		if mirrored := geometry | localParityFlag; mirrored.HasExtraMirroredParity() {
			geometries = append(geometries, mirrored)
		}
	}
	return append(geometries, reedSolomon...)
}

// HasExtraMirroredParity reports whether both sites of a two-site geometry hold the same shards, of which more
// than two are parity. Such a geometry, 9+15 on 36 slots, lets a stripe skip two slots of each site.
func (g Geometry) HasExtraMirroredParity() bool {
	_, hasTwoSites := g.ExcludedSite()
	return hasTwoSites && g.HasLocalParity() && g.DataShards() < g.Width()/SiteCount-2
}

// ReedSolomonGeometries returns the geometries without local parity, the three-site one first. Writers use
// them until the cluster version allows the same geometry with local parity.
func ReedSolomonGeometries(width int) []Geometry {
	geometries := []Geometry{DefaultGeometry(width).WithoutLocalParity()}
	slotsPerSite := width / SiteCount
	for site := range SiteCount {
		if geometry, err := newTwoSiteGeometry(min(slotsPerSite*3/4, slotsPerSite-2), width, site); err == nil {
			geometries = append(geometries, geometry)
		}
	}
	return geometries
}

// HasLocalParity reports whether each shard is determined by the others of its triple.
func (g Geometry) HasLocalParity() bool { return g&localParityFlag != 0 }

// WithoutLocalParity returns the Reed-Solomon geometry with the same slots and data shard count.
func (g Geometry) WithoutLocalParity() Geometry { return g &^ localParityFlag }

// Validate returns ErrInvalidGeometry unless g is well formed and a fully written stripe is durable.
func (g Geometry) Validate() error {
	switch {
	case g>>19 != 0 || g.DataShards() == 0:
		return fmt.Errorf("%w: unknown encoding %#x", ErrInvalidGeometry, uint32(g))
	case g.Width() == 0 || g.Width() > MaxWidth || g.Width()%SiteCount != 0:
		return fmt.Errorf("%w: width %d must be a multiple of %d in %d..%d", ErrInvalidGeometry, g.Width(), SiteCount, SiteCount, MaxWidth)
	case !g.IsDurable(g.Slots()):
		return fmt.Errorf("%w: %v does not survive the loss of one site and one more drive", ErrInvalidGeometry, g)
	}
	return nil
}

// DataShards returns k, the number of independent shards that decode a stripe.
func (g Geometry) DataShards() int { return int(g & 0xff) }

// Width returns the number of slots in the placement group, including those of an excluded site.
func (g Geometry) Width() int { return int(g >> 8 & 0xff) }

// ExcludedSite returns the site that a two-site geometry does not use.
func (g Geometry) ExcludedSite() (site int, excluded bool) {
	encoded := int(g >> 16 & 3)
	return encoded - 1, encoded != 0
}

// Slots returns the slots that hold shards.
func (g Geometry) Slots() SlotSet {
	if site, excluded := g.ExcludedSite(); excluded {
		return AllSlots(g.Width()).OutsideSite(site)
	}
	return AllSlots(g.Width())
}

func (g Geometry) countSites() int {
	if _, excluded := g.ExcludedSite(); excluded {
		return SiteCount - 1
	}
	return SiteCount
}

// DataSlots returns the slots that hold data shards.
func (g Geometry) DataSlots() (slots SlotSet) {
	for index := range g.DataShards() {
		slots = slots.With(g.DataSlot(index))
	}
	return slots
}

// ParitySlots returns the slots that hold parity shards.
func (g Geometry) ParitySlots() SlotSet { return g.Slots().Subtract(g.DataSlots()) }

// DataSlot returns the slot of the data shard with the given index, which is in 0..k-1.
// Data shards rotate over the sites, and leave one slot of each triple to local parity.
func (g Geometry) DataSlot(index int) int {
	shardsPerTriple := g.countSites()
	if g.HasLocalParity() {
		shardsPerTriple--
	}
	site := index % g.countSites()
	if excludedSite, excluded := g.ExcludedSite(); excluded && site >= excludedSite {
		site++
	}
	return index/shardsPerTriple*SiteCount + site
}

// String formats the geometry as "18+18" or "9+15 Reed-Solomon without site 2".
func (g Geometry) String() string {
	name := fmt.Sprintf("%d+%d", g.DataShards(), g.Slots().Count()-g.DataShards())
	if !g.HasLocalParity() {
		name += " Reed-Solomon"
	}
	if site, excluded := g.ExcludedSite(); excluded {
		name += fmt.Sprintf(" without site %d", site)
	}
	return name
}
