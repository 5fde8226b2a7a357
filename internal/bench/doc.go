// Package bench generates S3 load, measures it, verifies the answers and records a history.
// It works against any S3 service.
//
// Invariants:
//  1. In an open loop the schedule never depends on the responses, and latency counts from the scheduled
//     time. An operation that cannot be sent in time is a miss; it is never silently omitted.
//  2. Clients of one run exchange no messages. They share a seed and a start time.
//  3. Run returns only after every request has ended and was recorded, also when it is canceled.
//
// # Exit status
//
// The exit status of both commands is 1 if an answer was wrong. A missed latency objective is reported, and does
// not change the status. --json prints one line for scripts. SIGINT ends a run early, with a complete summary and
// history.
//
// # Connection
//
// Flags override the --target file, which overrides the environment. The bucket is created if it is missing. Runs
// can share a bucket, and nothing is deleted afterwards.
//
//   - Flag: --endpoint URL,URL. --target field: endpoints. Variable: AWS_ENDPOINT_URL.
//   - Flag: --bucket. --target field: bucket. Variable: TRISTORE_BUCKET.
//   - Flag: --region. --target field: region. Variable: AWS_REGION.
//   - Flag: --access-key, --secret-key. --target field: access_key, secret_key. Variable: AWS_ACCESS_KEY_ID,
//     AWS_SECRET_ACCESS_KEY.
//   - Flag: --ca-bundle. --target field: ca_bundle. Variable: AWS_CA_BUNDLE.
//   - Flag: --pid. --target field: pids.
//
// With pids of local server processes, the summary includes their CPU time per operation and their peak RSS.
//
// The client acts as a load balancer. Each request goes to the less busy of two random endpoints. An endpoint that
// has finished none of its requests for a second is avoided. Two consecutive connection errors, timeouts or failed
// reads eject an endpoint until it answers a probe. An idle connection that the server has closed is not reused.
// No request is retried. Bodies are sent as UNSIGNED-PAYLOAD unless --signed-payload is given, and objects above
// --part-size (8 MiB) are uploaded in parts through one endpoint, --part-concurrency (10) at a time.
//
// # Load
//
// Flags, and load:
//   - --rate 4000: Open loop with Poisson arrivals. The rate counts PUTs, and the other operations of the mix are
//     added in proportion. Without PUTs it counts all operations.
//   - --rate 1000:10s,40000:30s: Open-loop steps, back to back.
//   - --rate 1000 --search: Doubles the rate until the objective is missed, then bisects to within 5%.
//   - --concurrency 1,64,512: Closed-loop steps. The default is one step of 64.
//   - --duration, --warm-up, --max-bytes: Length of a step, an unreported first step, and a limit on written
//     bytes.
//
// In an open loop, latency counts from the scheduled time, so a stalled server or client cannot hide a delay. The
// summary's send delay is the part of that time spent in the client. If it is more than a few milliseconds, the
// client lacks CPU or has reached --max-concurrency.
//
// A step meets the objective if 99% of the offered PUTs up to 1 MiB are acknowledged within 250 ms, 99% of such
// GETs complete within 150 ms, 99% of all operations succeed without being late, and no answer is wrong. A 503, a
// timeout and an unsent request are misses. The latency columns cover successful requests only; read them with the
// 503 and errors columns.
//
// # Workloads
//
//   - --workload: main (default): the main job. Operations: 65% PUT, 27% GET, 5% HEAD, 2% DELETE, 1% LIST of up to
//     100 keys of one user. Objects: Photo mix. With one step, the date changes in the middle.
//   - --workload: put. Operations: PUT. Objects: Photo mix.
//   - --workload: get, head, delete. Operations: That operation, uniformly over the objects. Objects: 10,000
//     preloaded photos.
//   - --workload: list. Operations: Pages of 1,000 keys through one flat prefix. Objects: 100,000 preloaded
//     objects of 1 KiB.
//   - --workload: contended. Operations: 80% PUT, 12% GET, 3% HEAD, 4.8% DELETE, 0.2% LIST pages through the date
//     prefix. Objects: 1 KiB. A tenth of the requests go to 200 keys that all clients overwrite and delete.
//
// The photo mix has a mean of 160,000 bytes: 50% of 4–28 KB, 35% of 40–160 KB, 13% of 200–600 KB, 1.95% of 1–4 MB
// and 0.05% of 15–50 MB. Keys are YYYY/MM/DD/<user>/<uuid>.jpg, with Zipf-distributed users out of 60 million.
// Reads are Zipf-distributed: three quarters by recency and one quarter by a fixed popularity. They include
// deleted keys, for which they expect 404. Every body is unique and incompressible.
//
// To change, and flags:
//   - Sizes: --size 4KiB, --size 1KB-64KB, --size-scale 0.1.
//   - Operations: --mix put=90,list=10, --contended-share, --scan, --page-size, --read-distribution, --preload.
//   - Keys: --key-shape flat, user-first, random, increasing, or a template such as
//     'img/{date}/{user}-{uuid}.png'.
//   - Dates: --date-format 02-Jan-2006, --date 2027-12-31, --date-change 30s.
//
// # Phones
//
// With --phones, every request after the preload is presigned and has a new connection with its own bandwidth.
//
//   - Flag: --phone-bandwidth. Default: 20KB-2MB. Meaning: Bytes per second. A range is a Pareto distribution; the
//     default's mean is 82 KB/s.
//   - Flag: --phone-form-share. Default: 0.25. Meaning: Uploads that are POST forms.
//   - Flag: --phone-stall-share, --phone-stall. Default: 0.05, 10s. Meaning: Connections that pause once.
//   - Flag: --phone-disconnect-share. Default: 0.02. Meaning: Connections that close early.
//   - Flag: --phone-resume. Default: off. Meaning: Resume TLS sessions.
//
// A stall or disconnect comes at a random offset in the first 256 KiB, so a shorter exchange can end before it. In
// a closed loop, phones arrive 2 ms apart and disconnect when the step ends. An abandoned request is in the
// history, with an unknown outcome, and not in the summary. check --outage does not count it as a failure.
//
// scripts/bench-phones BINARY DIRECTORY [--size 3MB] runs 2,000 uploads, 2,000 downloads and the main job against
// one HTTPS gateway, and checks the histories.
//
// # What is verified
//
// During every run: each byte of each GET; size and ETag of each GET and HEAD of a key that is written once; 404
// after a delete and not before; the order of each LIST page; and that the ETag is the MD5 for one in 64 PUTs up
// to 1 MiB.
//
// With --history, tristore check also finds:
//
// Promise, and violations:
//   - P1: Wrong or partial bytes, a version that was never written, a lost object, an object that is unreadable at
//     read-back.
//   - P2: Any history of a key that is not linearizable. A write without an answer may take effect at any later
//     time, or never.
//   - P3: An omitted, repeated, misordered, stale or invented entry, within and across pages. Each page counts as
//     a read of every key in the span that it covers.
//   - P4: In each --outage START,END,ENDPOINT...: a failed read, or a write that fails other than with 503, on any
//     endpoint not named.
//
// tristore bench read-back reads and lists every key of a history, appends that to the file, and checks it. A
// history takes about 45 bytes per operation. Reading and checking 10 million operations takes 10 s on 4 cores of
// an AMD EPYC virtual machine (go test ./internal/history -run '^$' -bench Check -cpu 4).
//
// # Many client machines
//
// Clients exchange no messages. Give each the same flags, its own index and a start time that leaves room for the
// preload. --rate and --preload are totals; --concurrency is per client.
//
//	# On client $i of 40, with the same $start, such as $(( $(date +%s) + 20 )):
//	tristore bench --target target.json --rate 40000:30s,80000:60s \
//	  --client-index $i --client-count 40 --start-at $start --output $i.result --history $i.history
//
//	# After collecting the files:
//	tristore bench report *.result --svg timeline.svg --marker '30=peak'
//	tristore bench report *.result --window 40-90
//	tristore check *.history --clock-uncertainty 50ms
//
// --clock-uncertainty (100 ms) must bound the offset between any two client clocks. It does not weaken the check
// among the operations of the machine that wrote a key. A history can also be checked alone on its own machine,
// which skips only the contended keys and the keys of other clients.
//
// The client's CPU time is in each summary. Most of it is system calls and thread wake-ups, so on a machine that
// also runs servers, set GOMAXPROCS to the few cores that the client needs.
//
// # Comparing systems on one machine
//
// scripts/benchmark-single-machine runs PUT, GET, HEAD, DELETE and LIST cases from 4 KiB to 1 GiB at several
// concurrencies, and prints a Markdown table of throughput, latency, server CPU, space and memory. It uses at most
// 28 GB of disk (--disk-budget). A system is any command that prints the target's JSON line and stops on SIGTERM.
//
//	go build ./cmd/tristore
//	scripts/benchmark-single-machine --tristore ./tristore --repeats 3 \
//	  --system 'tristore=./tristore dev --data-dir {directory} --json' \
//	  --system 'other=start-other-store {directory}'
//
// Each GET case starts with 2 s of unreported load, so that every store reads from the page cache. A gateway's
// record cache (64 MiB by default) holds all objects of get-160KB-cached, most of get-4KiB, and 4% of get-160KB.
//
// --cases selects cases, --target FILE uses a running service, and --json prints every measurement.
//
// File formats: history (docs/formats/history.md), result (docs/formats/benchmark-result.md).
package bench
