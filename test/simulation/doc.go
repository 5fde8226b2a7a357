// Package simulation runs whole clusters in one process, in virtual time, under seeded fault
// schedules. It holds only tests.
//
// Each schedule sends S3 requests while faults are injected, ends the faults, and then requires:
//  1. The recorded history satisfies P1 to P4, no refused write took effect, and every key reads back within 20 s. The conditional writes,
//     copies, range reads and bucket deletions of package apimodel are linearizable.
//  2. Every range, and the control group, has nine confirmed, identical replicas, three in each site.
//  3. Every extent has a three-site geometry, and every block of every slot verifies on its drive.
//  4. After the quarantine period, no index entry dangles, and every key reads back at the first attempt.
//  5. No status was better than what the stores held, and health ends as ok.
//  6. After all keys are deleted, no drive holds a shard file.
//  7. When a node reports an undecodable stripe, the index refers neither to it nor to a later one of its extent.
//     If it is in a recovery extent, the drives never held enough of it for an acknowledgment. Nothing is reported as unrecoverable.
//  8. After a loss of all index disks and a recovery, nothing differs that is older than the recovery point of the last
//     status or of the command, or than 10 s. That includes access keys. Undelete restores every deletion within the
//     quarantine and before that point. Requirements 1 to 5 hold both before and after this loss.
//
// Some schedules also have:
//   - An earlier recovery, from the loss of all index disks or of a majority of one group's, before any repair.
//   - Recoveries, attestations, undeletes and key rotations at random moments. None may lose a write.
//   - An outage or a partial partition that outlasts the background periods, with bit flips. The reported margins and
//     scrub ages must agree with the drives' bytes, and background work must advance while the fault lasts.
//   - Change buffers that overflow. Undelete may then miss only the deletions in the intervals that it reports.
//   - More revocations than the map keeps tombstones, or a recovery of over 16 spans whose old stores return.
//
// The harness attests a store only while status asks for it, in a state for which the manual prescribes that.
//
// A seed fixes the faults and the requests. It does not fix the order in which goroutines run, so a
// failure may need several runs of its seed to recur.
//
//	go test ./test/simulation                                      # the quick set
//	go test ./test/simulation -run TestSchedules -long -first-seed 17 -seed-count 1 -v
//	go test ./test/simulation -run TestLongRun -long -long-test TestUndeleteAndErasure -seed-count 40 -timeout 0 -v
//	go test ./test/simulation -run TestLongRun -long -seed-count 10000 -timeout 0 -v
package simulation
