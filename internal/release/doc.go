// Package release describes what this binary understands: its versions, and its messages' fields.
//
// One sequence of numbers serves as protocol version and as cluster version. A release that adds a
// command, a field of one, an RPC method or a stored format does so in three steps:
//
//  1. It declares the next Version here.
//  2. SupportedVersions includes the previous release's newest version and the new one.
//  3. It writes or sends the addition only if cluster.Map.Supports that version, and accepts it always,
//     because another node may learn of the new cluster version first.
//
// "Upgrade" in docs/operations.md says when the cluster version advances.
package release
