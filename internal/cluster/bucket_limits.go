package cluster

// A limit on the buckets of the cluster has a reserve above it, so that one owner cannot exclude the others.
const (
	// The reserve is one part in bucketReserveDivisor of the limit.
	bucketReserveDivisor = 10
	// It is open to the owners that have at most one part in ownerShareDivisor of the limit.
	ownerShareDivisor = 100
)

// BucketUsage is the number of buckets, or their bytes, after a change.
type BucketUsage struct{ ClusterTotal, OwnerTotal int64 }

// Add counts amount toward the cluster, and toward the owner if isOwned.
func (u *BucketUsage) Add(amount int64, isOwned bool) {
	u.ClusterTotal += amount
	if isOwned {
		u.OwnerTotal += amount
	}
}

// FitsLimit reports whether the usage is within limit, or within its reserve and the owner's share.
func (u *BucketUsage) FitsLimit(limit int64) bool {
	return u.ClusterTotal <= limit || u.OwnerTotal <= limit/ownerShareDivisor && u.ClusterTotal <= limit+limit/bucketReserveDivisor
}
