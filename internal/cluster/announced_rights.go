package cluster

import "github.com/tristore/tristore/internal/cluster/clusterpb"

// IsKeyOutdated reports whether m has the access key, and lacks an announced change of it.
func (m *Map) IsKeyOutdated(accessKeyID string) bool {
	if m.Announced == nil || m.AccessKeys[accessKeyID] == nil {
		return false
	}
	announced := m.Announced.AccessKeys[accessKeyID] // It is nil once its tombstone was dropped.
	return announced == nil || announced.ModifiedVersion > m.AccessKeys[accessKeyID].ModifiedVersion
}

// IsBucketAccessOutdated reports whether bucket lacks an announced change of its access settings.
func (m *Map) IsBucketAccessOutdated(bucket *clusterpb.Bucket) bool {
	return m.Announced != nil && m.Announced.Buckets[bucket.Id].GetAccess().GetVersion() > bucket.Access.GetVersion()
}

// AllowsAnonymousReads is false as soon as the end of the setting is announced.
func (m *Map) AllowsAnonymousReads() bool {
	return m.Settings().GetAllowAnonymousReads() && (m.Announced == nil || m.Announced.AllowsAnonymousReads())
}
