// Package jobs runs long work of the whole cluster on the gateways.
//
// Jobs follow from the cluster map, so control holds only their configuration. A job has a fixed number of tasks, and
// each task has a record in the system bucket with its state and its progress.
//
// Every gateway computes the same assignment from the map: a primary and a standby for each task. The primary claims the
// task by a conditional write of its record, and stores the record again every saveInterval. A gateway whose write
// finds another claim stops the task. The standby claims a task whose record has not changed for leaseTimeout, which
// covers a primary that sends heartbeats and cannot reach the index.
//
// Invariants:
//  1. A task's state advances only after its effects are durable, so each effect happens at least once.
//  2. A claim affects only progress. Two gateways can run one task for a while, so effects must be idempotent.
//  3. The stored states of a task form one sequence: a gateway that has lost its claim stores none.
//  4. A metadata recovery restarts every job with an empty state.
package jobs

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// Job is work that follows from a configuration.
type Job struct {
	// ID has no "/". It changes with every part of the configuration that Run has captured, and a new ID starts with an empty state.
	ID string
	// Kind, Bucket and Name label the job in the status and in the metrics. Together they are unique.
	Kind, Bucket, Name string
	TaskCount          int
	// MaxLag, unless zero, is the age of Task.SetCompleteUntil beyond which the job is overdue.
	MaxLag time.Duration
	// Run returns nil once the task is finished. An error is reported, and Run is called again after a backoff.
	Run func(ctx context.Context, task *Task) error
}

// Provider returns the jobs of one feature. It is called for each new map, and must not block.
type Provider func(m *cluster.Map) []Job

const keyPrefix = "jobs/"

// formatJobPrefix returns the prefix of the records of a job.
func formatJobPrefix(incarnation uint64, jobID string) string {
	return fmt.Sprintf("%s%d-%s/", keyPrefix, incarnation, jobID)
}

// listLiveGateways omits partitioned gateways unless all are.
func listLiveGateways(m *cluster.Map) []*clusterpb.Node {
	gateways := m.ListNodesInService((*clusterpb.Roles).GetGateway)
	if connected := slices.DeleteFunc(slices.Clone(gateways), (*clusterpb.Node).GetPartitioned); len(connected) > 0 {
		return connected
	}
	return gateways
}

// rankGateways orders gateways by rendezvous hashing. Task i belongs to the gateway at position i, modulo their count.
func rankGateways(gateways []*clusterpb.Node, jobID string) []uint32 {
	nodeIDs, hashes := make([]uint32, len(gateways)), make(map[uint32]uint64, len(gateways))
	for index, gateway := range gateways {
		nodeIDs[index] = gateway.Id
		hashes[gateway.Id] = xxhash.Sum64(fmt.Append(nil, jobID, "/", gateway.Id))
	}
	slices.SortFunc(nodeIDs, func(a, b uint32) int { return cmp.Or(cmp.Compare(hashes[a], hashes[b]), cmp.Compare(a, b)) })
	return nodeIDs
}
