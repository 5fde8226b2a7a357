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
// # The cluster version
//
// New formats and commands stay unused until the cluster version advances. Unless it is held, that happens as soon
// as every node that is not removed has reported the new binary; a node that is down holds it back. It never
// decreases. status shows it, nodes shows each release, and tristore version shows what a binary supports. A
// binary that cannot run at the cluster version, or is older than its stores, exits with a message that names both
// versions. So do its admin recover and admin undelete: install the new binary wherever you run tristore admin.
package release
