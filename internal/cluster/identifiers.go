// Package cluster defines the cluster map, the extent table and the interfaces through which
// the other packages use them. The control package implements those interfaces.
package cluster

import (
	"hash/fnv"

	"github.com/tristore/tristore/internal/erasure"
)

// SiteCount is the number of sites in every cluster.
const SiteCount = erasure.SiteCount

const extentSequenceBits = 44

// NodeID derives a node's non-zero ID from its name.
func NodeID(name string) uint32 {
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(name))
	return max(hash.Sum32(), 1)
}

// ExtentID combines a placement group ID and a never-reused sequence number.
func ExtentID(groupID uint32, sequence uint64) uint64 {
	return uint64(groupID)<<extentSequenceBits | sequence
}

// ExtentGroupID returns the placement group that extentID names.
func ExtentGroupID(extentID uint64) uint32 {
	return uint32(extentID >> extentSequenceBits)
}
