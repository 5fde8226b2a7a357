// Package flow is the flow control of a gateway. It decides, and its callers do the I/O.
//
// A Limiter refuses work for load. Each resource has one: the processors, small writes, bulk
// writes, drive reads, and every busy index range. The other types schedule admitted work and
// never refuse it: StripeBatcher, LinkWindow, Hedger and BatchQueue. Memory bounds the bytes that requests
// hold, and refuses requests while it is exhausted.
//
// Invariants:
//  1. A resource is overloaded when its queue delay has exceeded its target for a period without
//     decreasing, and exceeds it by a margin.
//     A stall completes no work and its backlog then decreases, so it is no overload.
//  2. A Limiter refuses nothing unless its resource is overloaded.
//  3. No decision of this package affects durability or consistency.
//
// # Overload
//
// A resource is overloaded when its queue delay has exceeded its target for 0.5 s without falling by a tenth, and
// has reached twice the target or 0.5 s more than it. A burst is no overload, and neither is a failover: their
// backlogs shrink. The margin spares the steady queue of clients that each await their response. The delay of
// writes is an estimate, so an acknowledged record must also have taken two thirds of that threshold. Each gateway
// has one limiter for each resource, whose name is the label "resource" of its metrics:
//
//   - write_cpu and read_cpu measure the wait of a runnable goroutine. The first refuses all but GET and HEAD, with a
//     target of 50 ms. The second refuses those, with 250 ms.
//   - small_writes divides the unacknowledged bytes by the throughput of links and drives. It refuses uploads below
//     1 MiB, with a target of 500 ms.
//   - bulk_writes does the same for large records, and adds the delay of small ones. It refuses the other uploads,
//     with a target of 1 s, and only while there are small uploads.
//   - reads divides the awaited bytes by the read throughput. It refuses GETs of uncached bytes, with a target of 1 s.
//   - index_range measures the wait for range_write_limit, and the part of the commit latency that a queue causes.
//     It refuses the uploads and deletes of one range, with a target of 40 ms.
//
// Reads have the higher targets, so writes are refused first. A range gets 3 s in place of 0.5 s to split, unless
// it is at its write limit and its leader reports that a split would not help.
//
// Slow commits are not always a queue. The leader reports at most 1 ms of latency for each mutation that its store
// has in progress. A gateway counts what exceeds 250 ms or, once the latency has been constant for 1.6 s, what
// exceeds that latency by a quarter. An attempt that the leader could not commit in time counts too.
//
// An overloaded resource admits its measured throughput, a little more while the delay is below the target, and
// down to half while it is above. After 5 s without a queue, the rate multiplies. It limits a rate and not the
// requests in progress, so a slow client occupies no share. The overload ends after 2 s without a refusal or, for
// writes, after 0.1 s without work. While small_writes is overloaded, bulk_writes begins its overload at the first
// delay above its target, and does not end it.
//
//   - Fairness. Every active access key is guaranteed an equal share of the rate, and may use what others leave. A
//     range is shared between top-level prefixes or, if one key takes nearly all of its writes, between keys.
//     Names are hashed into 64 classes, so one in 64 shares the refusals of a hot one.
//   - The backlog at the onset. A record or a commit that was admitted before the overload was known fails once it
//     has waited 1 s longer than the target. Only such a commit is refused after its shards were written. A GET
//     that has sent nothing fails if a drive has not started its read within 2 s, or finished it within 4 s.
//   - Abandoned reads leave the queues of the drives: those of such a GET, of a client that has disconnected, and
//     those that a hedge has replaced.
//   - Buffer memory is a bound, with a rule of its own: new requests are refused while others wait 250 ms for it,
//     and after a wait of 5 s.
//
// # Scheduling
//
// These decisions only reorder admitted work.
//
// Decision, and rule:
//   - Closing a stripe: At 4 MiB, with most of the concurrent uploads, or after 28 ms. Queues and hard disks
//     lengthen that to 45 ms, which saves processor time and seeks. A lone upload does not wait. Under load, large
//     records fill small stripes, and wait up to 540 ms for that.
//   - Write windows: About 200 ms of throughput is in flight, and at most what queues for 120 ms in the network.
//     Drives that fall behind get fewer and larger stripes.
//   - Slow machines: A machine is slow while it often answers later than the others of its site. Writers prefer
//     groups in which slow machines cannot delay a stripe, and control allocates extents in groups with few of
//     them.
//   - Hedging: A late read also asks the rest of its triple, and later any drives that decode it. The earliest
//     hedges add at most a fifth to the requests, and stop when all machines have queues.
//   - Background work: It takes the bandwidth that clients leave: each node lowers its rate with a site when
//     probes wait over 20 ms. On a saturated link, rebuilds keep the rate that rebuild_deadline needs, at margin 0
//     at least 4 MiB/s, and other work 128 KiB/s per node. Rebuilds get most of the time that clients leave at a
//     drive.
//   - Objects above 1 MiB: Their window causes about 20 ms of queue delay beside small objects. After 0.5 s they
//     may also transfer as many bytes as small objects do.
//   - Index batches: See "Congestion" in package index.
//
// # Checking it
//
//	go build -o /tmp/tristore ./cmd/tristore
//	go run ./test/measure overload -executable /tmp/tristore -data-dir /dev/shm/overload -resource link   # or cpu, drives, range, reads
//
// The command limits one resource, measures its peak, and offers twice that for 60 s, with each node's memory
// capped at 1 GiB. It fails unless goodput is 90% of the peak, 99% of small GETs succeed, no request fails other
// than with SlowDown, and none that succeeds takes over 5 s. With -load-factor 10 -recovery 20s, it instead
// requires 80% of the peak, and the latency objective from 10 s after the overload. It needs taskset, prlimit and
// up to 25 GB of space. The journal (journal/single-machine-0.3.0.md) has the results of release 0.3.0. As root,
// go test -tags namespaces ./test/network checks an overload and a slow site on real TCP with shaped links.
package flow
