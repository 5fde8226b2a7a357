package cluster

// ExtentKind is what an extent holds. It is in the two highest bits of the sequence number, so the name of a
// shard file shows it without control.
type ExtentKind uint32

// The kinds of extents. All but the first are recovery extents.
const (
	ObjectExtent ExtentKind = iota
	// IndexLogExtent holds changes of index rows.
	IndexLogExtent
	// CheckpointExtent holds the rows of checkpoints.
	CheckpointExtent
	// CatalogExtent holds the manifests of checkpoints, and changes of control rows.
	CatalogExtent
)

const extentKindShift = extentSequenceBits - 2

// MakeExtentID is ExtentID for an extent of kind k.
func (k ExtentKind) MakeExtentID(groupID uint32, sequence uint64) uint64 {
	return ExtentID(groupID, uint64(k)<<extentKindShift|sequence)
}

// GetExtentKind returns the kind that extentID names.
func GetExtentKind(extentID uint64) ExtentKind { return ExtentKind(extentID >> extentKindShift & 3) }

// GetExtentSequence returns the sequence number of extentID, without its kind.
func GetExtentSequence(extentID uint64) uint64 { return extentID & (1<<extentKindShift - 1) }

// IsRecoveryExtent reports whether the extent holds copies of metadata, and no objects.
func IsRecoveryExtent(extentID uint64) bool { return GetExtentKind(extentID) != ObjectExtent }
