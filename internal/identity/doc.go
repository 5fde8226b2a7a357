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
// A node whose directories belong to several clusters asks the other nodes which one it is in. While no node has a map
// and no cluster has a majority, it waits, and logs the cluster of each directory. A new cluster is created only when
// its nine control voters and more than half of its storage nodes answer.
//
// "A foreign or unmounted directory" in docs/operations.md has the runbook.
package identity
