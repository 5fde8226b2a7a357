// Package index is the client of the ordered key index. The index is divided into ranges, each a
// Raft group of nine stores; indexserver is the store, and rangestate the state machine.
//
// Invariants:
//  1. A mutation keeps one identity (writer, sequence, epoch) through all of its attempts, and the
//     watermark passes its sequence only after the call has returned (I7).
//  2. After an attempt with an unknown outcome, only a result that the range stored, or a refusal
//     that is permanent, ends the call with an error other than ErrOutcomeUnknown.
//  3. Routes are only a cache: every range checks that it owns the key (I6).
//  4. A scan continues at the key that the previous range returned, so it neither repeats nor
//     skips a key, and it fails if a range does not answer (I8).
//
// # Load
//
// A store's load is the largest of its request messages per second divided by 2,500, its writes per second divided
// by 8,000, and its reads per second divided by 62,500. A load of 1 is what one store should lead. A gateway
// counts for at most 200 messages per second, because its batches grow instead.
//
// docs/index.md has a range's capacity and the triggers of a split.
//
// # Leaders and cells
//
// Decision, and rule:
//   - Number of leading stores in a cell: The cell's load, rounded up; at least 3.
//   - Leader transfer: From a store that has been 20% above the mean for 3 s, to one below it that is caught up
//     and has been live for 10 s.
//   - Move by load: From a busy cell to one with less than 91% of its load and no node down outside an unavailable site:
//     within 2 s if that has half of the load, and after 8 s if it has 80%.
//   - Move by size: Every 6 s, about range_max_bytes per leader of ranges that are not busy, to a cell that has
//     less than 91% of its size and at least range_max_bytes less.
//   - Replica comparison: Each range once per audit_period; a replica that differs from the majority is replaced.
//
// # Congestion
//
// Gateways share each store. With G gateways in the map, each keeps at most 1000/G batches of writes, and as many
// of reads, in flight to a store, and never fewer than 2.
//
// One slow answer (over 250 ms) changes nothing. If a batch sent after it fares no better, the gateway paces its
// batches to that store:
//
// Answers, and interval between batches:
//   - Slow: G/2000 s, then twice that. The gateway also makes no read prefetch for 2 s, as after a commit that
//     took six times as long as the fastest.
//   - Good: A quarter of the previous interval.
//
// When writes fail after a slow answer or none, the gateway also limits the bytes that it has in flight to that
// store.
//
// If a store has answered nothing for 100 ms, or for twice its usual latency, the gateway asks other replicas who
// leads its ranges. It sends waiting requests again only to a new leader.
//
// A gateway that has not reached a leader for 1 s sends its requests through a store of the third site.
//
// # Memory
//
// Each PUT looks up the key's previous row on the leader. That reads nothing from the drive while the block cache
// holds the bloom filters of the keys being written. Otherwise the store stops using the lowest level's filters.
// docs/configuration.md has the sizes.
//
// # Limits
//
//   - A store flushes its memtable early when reads have skipped about a million old versions and tombstones, so a
//     hot key or a bulk delete does not slow its range.
//   - A store that is low on space transfers its active ranges to leaders that have space. A range refuses new
//     objects, uploads and parts if two voters are low on space, or if one is and fewer than five live voters have
//     space. It accepts deletes, rewrites, epoch floors, and retries of writes whose outcome is unknown.
//   - A bucket's deletion holds its PUTs. If the deleting gateway crashes, the first PUT that has waited 1.5 s
//     cancels the deletion, unless it was already decided.
//
// # Benchmarks
//
//	go test ./internal/index -run '^$' -bench . -benchtime 1x   # one cell and 12 clients in one process
//	go test ./internal/index -long -v -timeout 30m              # in virtual time
//
// The benchmarks use real sockets, mutual TLS and syncs, and take -rate, -gateways and -site-rtt. The journal
// (journal/scaling-0.3.0.md) has the figures of a large cell, and Performance those of the whole system.
//
// # Ranges and cells
//
// Keys are a bucket ID followed by the object key. Each range of keys has nine voters, three per site: the
// smallest layout in which every commit, and a majority, survive a site plus a drive. Index stores form disjoint
// cells of nine, and all ranges of a cell share messages and log syncs.
//
// A range leader samples the keys that are written and read. When the range is hot or large, one Raft command
// splits it several ways. The children's leaders spread over the cell, and ranges move to other cells by load and
// size. The index has the rules, and Replication the response to each fault.
//
// There is no central table of ranges. A store that does not own a key answers with the descriptors of its own
// ranges, and gateways cache them.
package index
