// Package deletion tests the deletion of objects, buckets and extents, also in a full cluster.
package deletion
