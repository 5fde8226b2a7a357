# The cost of a wake-up

## Problem

On separate machines, storage nodes spent 2,850 µs per PUT, more than the gateways, although they only decrypt,
check and write bytes. The cost followed the number of units and not their size. A storage node is idle between two
units, so each one wakes it, at a cost of about 35 context switches.

`go run ./test/cost` reproduces that on one machine: 3 gateways at 300 PUT/s, 12 index and 42 storage processes,
18+18, 20 ms between sites, and ext4 on one virtual disk. A storage process gets a sixth of the units that it gets behind
18 gateways, and a timer delays two thirds of its replies, so the figures are higher than on separate machines.

## Roofline

A PUT of the main job causes 2.6 synced writes and 0.8 reads. A write needs two wake-ups, for the request and for the
completion, and so does a read that misses the cache: 7 per PUT. A context switch cost about 25 µs here, by the slope of
the table below. The kernel's file and socket calls, AES-GCM, CRC32C and the copies are 38% of the final profile, or about 730 µs.
The floor is therefore **about 900 µs per PUT at 2.6 units**, with a runtime that costs nothing. Only fewer units lower it.

## Options

Three alternating runs of 4 s on an otherwise idle 32-core AMD EPYC virtual machine. Each row includes those above it. CPU
is in µs per PUT; kernel threads are not counted. The number of syncs per PUT varied from 2.4 to 3.0 between runs, and storage CPU with it.

| Change | Storage | Its context switches | Gateway | Index |
| --- | --- | --- | --- | --- |
| None | 3,950; 4,215; 3,698 | 107–123 | 2,155; 2,177; 2,030 | 2,509; 2,356; 2,188 |
| No ping after an answered call | 3,867; 3,980; 3,943 | 106–114 | 2,150; 2,171; 2,155 | 2,392; 2,384; 2,343 |
| Socket calls bypass the scheduler | 4,434; 3,756; 3,739 | 106–120 | 2,370; 1,988; 1,950 | 2,186; 1,994; 1,975 |
| Senders write their own frames | 3,792; 3,762; 3,547 | 102–111 | 2,059; 1,985; 1,860 | 2,159; 1,813; 1,929 |
| `O_DSYNC` in place of `fdatasync` | 3,440; 3,747; 4,000 | 92–115 | 1,935; 2,025; 2,161 | 2,054; 2,053; 2,002 |
| `io_submit` | 2,607; 2,555; 2,317 | 53–55 | 2,159; 2,062; 1,920 | 2,031; 1,824; 1,861 |
| **Timer slack of 200 µs** | 1,925; 2,095; 1,904 | 39–42 | 1,742; 1,822; 1,681 | 1,674; 1,735; 1,568 |
| Not kept: a slack of 1 ms | 1,974; 1,976; 1,850 | 36–38 | 1,694; 1,728; 1,655 | 1,450; 1,542; 1,396 |
| Not kept: 200 µs, and direct reads for clients | 2,312; 2,140; 1,994 | 42–45 | 2,015; 1,876; 1,795 | 1,693; 1,819; 1,673 |

PUT p99 was 150 to 162 ms in every run, and GET p99 59 to 73 ms.

- **Pings** gain nothing here, because three gateways keep all their connections busy. On a connection that is used less than
  four times a second, a call now takes two frames and not four.
- **Socket calls** save the index 15%. I expected storage to gain too, but the file calls that followed woke the runtime's monitor thread anyway.
- **Writing on the sender's goroutine** is within the noise here. The injected delay bypasses it for two thirds of the
  frames. It is limited to the data lane, because a burst of index replies would take two packets in place of one.
- **A blocking `O_DSYNC` write** saves a system call and nothing measurable. The cost is the monitor, which polls for as long as a thread waits.
- **`io_submit`** saves a third of storage CPU. The sync moves to a kernel thread, whose time is not in the table.
- **Timer slack** saves 17% over all roles. The monitor starts before `main`, and `AllThreadsSyscall` is unavailable with cgo, so `tristore server`
  executes itself again. 1 ms saves another 5%, but a thread that blocks in a cached read or a log sync would then hold its processor for 2 ms.
- **Direct reads** for clients would be asynchronous too. They gained nothing, and would lose the page cache.

## Why this form of asynchronous I/O

- The default seccomp profiles of Docker and containerd deny io_uring, and permit `io_submit`.
- `RWF_NOWAIT` would let the connection's reader submit the write. It is refused whenever the filesystem would wait, so it
  needs a second, blocking path. Without it `io_submit` can wait for a journal, and as a raw system call it would then stop the whole process
  for one hung drive. It therefore stays an ordinary call on the file's goroutine, and still wakes the monitor.
- Each transfer has its own context and eventfd. A shared one needs a goroutine that distributes the completions, and each hand-off wakes a thread.
- `O_DSYNC` syncs only the written range. Sealing and repair already synced a file before they relied on blocks of an earlier process.
  The in-memory filesystem now models the range too.

Eight appenders wrote to preallocated files on a loop device, and the filesystem was shut down without a log flush, eight times. That
shows the filesystem's part, and not the drive's cache.

| Acknowledged writes that were lost | XFS | ext4 |
| --- | --- | --- |
| `io_submit` with `O_DSYNC` | 0 of 4,867 | 0 of 3,575 |
| Without `O_DSYNC`, as a control | 33,251 of 33,757 | 40,723 of 41,287 |

## What remains

One profile of the storage processes, on a busy machine:

| Part | % |
| --- | --- |
| Go's scheduler: polling, parking and waking threads | 25 |
| The monitor thread, and waking it | 14 |
| Receiving and decrypting | 14 |
| Submitting writes and reading their completions | 12 |
| Opening and reading files | 10 |
| Encrypting and sending | 9 |
| Trailers | 3 |
| Stack growth of new goroutines | 3 |

The aim of 900 µs is missed by a factor of two. A stripe sends one unit to each machine, and frames for one peer already share a
write, so there are no messages left to merge.

An idle storage node took 0.4% of a core. Nine directory locks were checked on timers that drifted apart, and the version four times a second. They now
take two wake-ups per second in place of thirteen.

## Hand-offs: not kept

Commit `58e29de` has the storage prototypes. Two clusters ran side by side, as in [node-encryption.md](node-encryption.md#measurements). Figures are µs per PUT.

| Change | Role | Before | After |
| --- | --- | --- | --- |
| The stripe's goroutine encrypts and writes its 36 units itself | gateway | 1,608; 1,567; 1,867; 1,818 | 1,582; 1,608; 1,925; 1,895 |
| Appends and reads reuse goroutines, which wait on channels | storage | 1,469; 1,508 | 1,459; 1,515 |
| Those of appends wait on an eventfd, so the hand-off wakes no second thread | storage | 1,664; 1,633 | 1,582; 1,543 |
| The eventfd, and `io_submit` as a raw call that does not wake the monitor; 12 storage nodes with 6+6 | storage | 1,507; 1,419; 1,678 | 1,125; 1,219; 1,427 |
| `GOMAXPROCS=1`, one run after the other | gateway; storage | 1,955; 1,861 | 1,748; 1,948 |

I expected 18% from the eventfd and got 5%. The thread that it saves also polls the network while the first one blocks in `io_submit`, so
other requests could wait for the monitor's 10 ms. One processor cut a gateway's context switches from 15.2 to 5.8 per PUT, and raised GET p99 from 9 to 35 ms.

The raw call shows the most that any other hand-off or I/O interface could gain: a sixth of storage CPU, or about 280 µs per PUT. Context switches fell from 20 to 13.
It is unsafe, because one hung drive would stop the process. io_uring with `IOSQE_ASYNC` would be safe, but it wakes a kernel thread instead; I did not build it.

Cached reads use `pread` again. `io_submit` performs them synchronously, and its completion event woke the polling thread for nothing.

## One wake-up per message

A reader woke for every burst of packets. `SO_RCVLOWAT` now lets it sleep until the rest of a frame or a request body has arrived. One process received a message
every 3 ms over 30 loopback connections, paced at 150 MB/s. Three alternating runs, without and with the threshold:

| MTU, burst | Message | Context switches | Receiver's µs without | With | Packets, both ways |
| --- | --- | --- | --- | --- | --- |
| 1,500, 16 KB | 123 KB | 6.3 to 2.4 | 240; 258; 257 | 200; 184; 202 | 19.3 to 20.1 |
| 1,500, 16 KB | 233 KB | 13.5 to 2.4 | 424; 381; 358 | 221; 186; 272 | 33.9 to 35.3 |
| 60,000 | 123 KB | 2.0 to 2.1 | 122; 128; 109 | 145; 128; 118 | 6.3 to 6.3 |
| 60,000 | 233 KB | 2.9 to 2.2 | 159; 156; 173 | 132; 155; 150 | 7.6 to 8.4 |

It gains nothing at the reference cluster's MTU, nor in `test/cost` on loopback, so it applies only to segments of at most 9,000 bytes.

## TCP

With CUBIC, a connection restarts slow start after one retransmission timeout without traffic, and shrinks its window on every loss. No socket option
disables the restart, but BBR does neither, and can be selected per socket. The kernel of these measurements has no netem and already defaults to BBR, so
this change's gain was not measured.

## Repair on hard disks: not shown

A write can wait for one repair read before its data and for another before its sync. The commit "Start no background operation during
a short burst of client I/O" defers background work for up to 100 ms while a drive serves clients. It was reverted, because I could not show a gain. In one
pair of runs of `test/rebuild` on a machine with a load average of 70, PUT p99 without and with repair was 207 and 926 ms before, and 223 and 991 ms
with it; one of 672 PUTs failed in the latter. I gave every run on an idle machine too short a timeout: the preload alone takes 35 s, and a run of 3 GB more than 62 s.
