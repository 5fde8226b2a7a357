// Package object implements object operations on top of extents and the index.
//
// Invariants:
//  1. Data first, index second, acknowledgment last. The index commit is the linearization point.
//  2. This package never deletes data. After a failure, the collector reclaims what is unreferenced.
//  3. A mutation whose outcome is unknown is never issued again.
//  4. Locators never cross keys: a copy writes new bytes.
//  5. Object bytes in memory are bounded by twice Config.BufferBytes and 16 KiB per request, whatever the object sizes.
//
// # A PUT and a GET
//
//  1. The gateway reads the body in records of at most 4 MiB, and computes a CRC32C per 64 KiB.
//  2. It packs the records of concurrent PUTs into a stripe, cuts that into k units, computes parity, and sends
//     one unit to each of n drives. It computes the MD5 meanwhile or, under load and with AVX2, for all uploads of
//     the stripe together, once it is sent.
//  3. It waits until the stripe satisfies the durability rule: the synced units decode it without any one site and
//     any one more drive.
//  4. The gateway commits the object's row, with the locators of its records, to the range that owns the key. This
//     is the linearization point.
//  5. It acknowledges the PUT.
//
// The commit of a slow upload, and the completion of a multipart upload, evaluate the rule again against the
// failures and damage that control has recorded since. They first write the records that are below it again.
//
// A stripe costs a message and a sync on each drive, so a busy gateway collects several uploads in each. Records
// of 1 MiB and more fill those stripes, or go into separate ones that yield to photos.
//
// A crash before step 4 leaves only unreferenced bytes, which the collector reclaims. A GET reads the row
// linearizably, then the blocks that hold its records, and decodes from other drives if one is slow, absent or
// corrupt. No byte leaves before its checksum is verified.
//
// Reading the row takes one round trip between sites, as committing it does. The gateway meanwhile reads the first
// record at the locator of an unconfirmed row, and uses those bytes only if the confirmed row has the same
// locator. It also caches objects of one record and at most 1 MiB by locator; a full cache admits an object at its
// second recent read.
package object
