// Package simulation runs whole clusters in one process, in virtual time, under seeded fault
// schedules. It holds only tests.
//
// Each schedule sends S3 requests while faults are injected, ends the faults, and then requires:
//  1. The recorded history satisfies P1 to P4, and every key reads back. The conditional writes,
//     copies, range reads and bucket deletions of package apimodel are linearizable.
//  2. Every range, and the control group, has nine confirmed, identical replicas, three in each site.
//  3. Every extent has a three-site geometry, and every block of every slot verifies on its drive.
//  4. After the quarantine period, no index entry dangles, and every key still reads back.
//  5. No status was better than what the stores held, and health ends as ok.
//  6. After all keys are deleted, no drive holds a shard file.
//  7. When a node reports an unrecoverable stripe, the index refers neither to it nor to a later one of its extent.
//
// Some schedules end their faults with the loss of all index disks, or of a majority of one group's, and a
// recovery. Their history may lack writes of the 10 s before that loss, and no others.
//
// A seed fixes the faults and the requests. It does not fix the order in which goroutines run, so a
// failure may need several runs of its seed to recur.
//
//	go test ./test/simulation                                      # the quick set
//	go test ./test/simulation -run TestSchedules -first-seed 17 -seed-count 1 -v
//	go test ./test/simulation -run TestUndeleteAndErasure -seed-count 40
//	go test ./test/simulation -run TestLongRun -long -seed-count 10000 -timeout 0 -v
package simulation
