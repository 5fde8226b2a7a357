# The load generator

## Problem

The client shares cores with the servers on one machine, and has to offer 80,000 PUT/s from a few dozen small ones. The servers' floor is about 850 µs of CPU per PUT, so a client that costs as much would halve every single-machine figure.

## Choices

- **A purpose-built HTTP/1.1 client.** `net/http` runs two more goroutines per connection and hands each request between them, and on this virtual machine a thread wake-up costs more than signing a request. Here one goroutine writes header and body with one system call and reads the answer. No comparison with `net/http` or an SDK was measured.
- **AES-CTR bodies:** 26.5 µs per 160 KB (6.0 GB/s) on an idle core, with random access for parts. Slices of a shared random buffer would cost nothing, but a store could deduplicate or compress them.
- **ETags are compared with the MD5 for one PUT in 64.** MD5 takes 288 µs per 160 KB, more than the rest of the client. Every GET still verifies every byte, and its ETag against the PUT's.
- **Ten parts of an upload are in flight,** as in the AWS CLI. One at a time measured latency; see [read-path.md](read-path.md).
- **Operations are counted in the second in which they were scheduled.** A stall then appears where it began, and the results of many clients add up with no coordination.

## Measured cost

Against a server that discards bodies, on loopback, with history recording, while other work loaded the machine (load average 22 on 32 cores); one run of 2 s each.

| Load | CPU µs per PUT, `GOMAXPROCS=2` | `GOMAXPROCS=32` |
| --- | --- | --- |
| 160 KB at 5,000/s | 242 | 366 |
| 160 KB at 20,000/s | 176 (saturated) | 227 |
| 1 KiB at 40,000/s | 50 (saturated) | 92 |

A profile at 160 KB and 10,000/s: 31% `write`, 27% Go scheduler (mostly `futex`), 23% body generation. Idle threads that wake for single requests explain the gap between the columns, so the manual advises a small `GOMAXPROCS`.

Not built: generating bodies as the XOR of two windows of a cached random pool, which could save at most the 23%.

## Reads

Zipf ranks by recency alone shift with every PUT, so at thousands of PUTs a second no key is read more than a few times, and a cache would never be tested by a hot key. A quarter of the reads therefore use a fixed rank; the most read key gets about 1.5% of all reads.

## The client's rules in 0.4.0

### Connection

Flags override the `--target` file, which overrides the environment. The bucket is created if it is missing. Runs can share a bucket, and nothing is deleted afterwards.

| Flag | `--target` field | Variable |
| --- | --- | --- |
| `--endpoint URL,URL` | `endpoints` | `AWS_ENDPOINT_URL` |
| `--bucket` | `bucket` | `TRISTORE_BUCKET` |
| `--region` | `region` | `AWS_REGION` |
| `--access-key`, `--secret-key` | `access_key`, `secret_key` | `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` |
| `--ca-bundle` | `ca_bundle` | `AWS_CA_BUNDLE` |
| `--pid` | `pids` | |

With pids of local server processes, the summary includes their CPU time per operation and their peak RSS.

The client acts as a load balancer. Each request goes to the less busy of two random endpoints. An endpoint that has finished none of its requests for a second is avoided. Two consecutive connection errors, timeouts or failed reads eject an endpoint until it answers a probe. An idle connection that the server has closed is not reused. No request is retried. Bodies are sent as `UNSIGNED-PAYLOAD` unless `--signed-payload` is given, and objects above `--part-size` (8 MiB) are uploaded in parts through one endpoint, `--part-concurrency` (10) at a time.

### Phones

With `--phones`, every request after the preload is presigned and has a new connection with its own bandwidth.

| Flag | Default | Meaning |
| --- | --- | --- |
| `--phone-bandwidth` | `20KB-2MB` | Bytes per second. A range is a Pareto distribution; the default's mean is 82 KB/s. |
| `--phone-form-share` | 0.25 | Uploads that are POST forms |
| `--phone-stall-share`, `--phone-stall` | 0.05, `10s` | Connections that pause once |
| `--phone-disconnect-share` | 0.02 | Connections that close early |
| `--phone-resume` | off | Resume TLS sessions |

A stall or disconnect comes at a random offset in the first 256 KiB, so a shorter exchange can end before it. In a closed loop, phones
arrive 2 ms apart and disconnect when the step ends. An abandoned request is in the history, with an unknown outcome, and not in the summary.

`scripts/bench-phones BINARY DIRECTORY [--size 3MB]` runs 2,000 uploads, 2,000 downloads and the main job against one HTTPS gateway, and checks the histories.

### Comparing systems on one machine

`scripts/benchmark-single-machine` runs PUT, GET, HEAD, DELETE and LIST cases from 4 KiB to 1 GiB at several concurrencies, and prints a Markdown table of throughput, latency, server CPU, space and memory. It uses at most 28 GB of disk (`--disk-budget`). A system is any command that prints the target's JSON line and stops on SIGTERM.

```sh
go build ./cmd/tristore
scripts/benchmark-single-machine --tristore ./tristore --repeats 3 \
  --system 'tristore=./tristore dev --data-dir {directory} --json' \
  --system 'other=start-other-store {directory}'
```

Each GET case starts with 2 s of unreported load, so that every store reads from the page cache. A gateway's record cache (64 MiB by default) holds all objects of `get-160KB-cached`, most of `get-4KiB`, and 4% of `get-160KB`.

`--cases` selects cases, `--target FILE` uses a running service, and `--json` prints every measurement.

File formats: [history](../docs/formats/history.md), [result](../docs/formats/benchmark-result.md).

### Scenarios on one machine

`go run ./test/measure` lists the scenarios that start a cluster of their own. Each runs the binary of `-executable`, so two versions can be alternated.
`starved` stalls a third of the index and storage processes under the main job:

```sh
go run ./test/measure starved -executable ./tristore -data-dir /dev/shm/starved   # about 20 GB; -h lists the variants
GOMAXPROCS=1 go test ./test/outage -v -run Starved -starved-seconds 18 -rotation-interval 6s   # in virtual time
```
