// Package identity decides which cluster a node belongs to, and whether its index directory may be used.
//
// Invariants:
//  1. A process belongs to at most one cluster. It accepts no map, and opens no store, of another.
//  2. An index directory that is labeled for another cluster or node is not opened or modified.
//  3. An unlabeled index directory is written only for a cluster that is being created, or once the
//     map shows that it is not the bare mount point of an unmounted drive.
//  4. No cluster is created while a reachable node, or one of its directories, has been part of one.
//  5. No cluster is created on directories that may be bare mount points, except once with a permit.
//
// # Foreign and unmounted directories
//
// Every drive, index directory and store records its cluster and its node. Mount the right drive, or a new one.
// Keep the contents of a refused directory: they may be the only copy of some data.
//
// Situation, and what happens:
//   - Some directories of a node belong to another cluster: The node asks the other nodes which cluster it is in,
//     and refuses only those directories, without changing them: STORE_FAILED or DRIVE_REJECTED. While no node has
//     a map and no cluster has a majority, it waits, and logs the cluster of each directory.
//   - All its formatted directories do: The node serves nothing, and its stores and drives are reported as failed.
//     Restart it after the correction.
//   - Directories are swapped between nodes, or index/ with control/: They are refused until they are swapped
//     back.
//   - A known mount point is not mounted: It is not formatted, also after its drive was removed. To use a plain
//     directory instead, configure a path outside that mount point.
//   - No index drive is mounted: Requests get 503. Mount the drives in any order.
//   - A second process starts on a node's directories: It exits before it listens, and names the locked directory.
//
// A new cluster is created only when its nine control voters and more than half of its storage nodes answer, and
// no answering node has a directory of an existing cluster. If every index drive and every data drive is
// unmounted, nothing shows that a cluster exists, so directories that are no mount points need a permit.
//
// Mount points and shared devices are recognized by device number. A bind mount within one filesystem is no mount
// point, nor is a plain directory of the host in a container. Two partitions of one disk count as two devices.
package identity
