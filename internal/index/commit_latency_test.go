package index_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/rpc"
)

// setSiteRoundTrip replaces the round trip between sites with the result of getRoundTrip at each transfer.
func (f *fixture) setSiteRoundTrip(getRoundTrip func() time.Duration) {
	f.Network.SetLatency(func(from, to uint32) time.Duration {
		if indextest.GetSite(from) == indextest.GetSite(to) {
			return 100 * time.Microsecond
		}
		return getRoundTrip() / 2
	}, 200*time.Microsecond)
}

func (r *admissionReport) countRefusals() int64 { return r.refusedCount.Load() + r.expiredCount.Load() }

func (r *admissionReport) countCommits() int64 { return r.successCount.Load() + r.lateCount.Load() }

// runWithOneRange runs test on a range that has no write limit, and that increasing keys cannot split.
func runWithOneRange(t *testing.T, test func(f *fixture, offerPuts func(rate int, settlingTime, duration time.Duration) *admissionReport)) {
	options := limitWrites(0, true)
	options.Configure = useFastStore
	runFixture(t, options, func(f *fixture) {
		clients, nextName := f.addGateways(3), makeIncreasingNames()
		f.offerAdmittedPuts(clients, nextName, 100, 0, 2*time.Second) // The gateways connect and find the leader.
		test(f, func(rate int, settlingTime, duration time.Duration) *admissionReport {
			return f.offerAdmittedPuts(clients, nextName, rate, settlingTime, duration)
		})
	})
}

func TestConstantCommitLatencyIsNotRefused(t *testing.T) {
	runWithOneRange(t, func(f *fixture, offerPuts func(int, time.Duration, time.Duration) *admissionReport) {
		for _, roundTrip := range []time.Duration{350 * time.Millisecond, 550 * time.Millisecond, 20 * time.Millisecond, 350 * time.Millisecond} {
			f.setSiteRoundTrip(func() time.Duration { return roundTrip })
			if refusalCount := offerPuts(1200, 0, 5*time.Second).countRefusals(); refusalCount > 0 {
				f.t.Errorf("%d PUTs were refused after the round trip became %v, expected none", refusalCount, roundTrip)
			}
		}
	})
}

// The latency changes in every second, like that of a machine that other programs keep busy.
func TestVariableCommitLatencyOfFewMutationsIsNotRefused(t *testing.T) {
	runWithOneRange(t, func(f *fixture, offerPuts func(int, time.Duration, time.Duration) *admissionReport) {
		f.setSiteRoundTrip(func() time.Duration {
			random := rand.New(rand.NewPCG(1, uint64(time.Now().Unix())))
			return time.Duration(350+random.IntN(300)) * time.Millisecond
		})
		if refusalCount := offerPuts(100, 0, 30*time.Second).countRefusals(); refusalCount > 0 {
			f.t.Errorf("%d PUTs were refused, expected none", refusalCount)
		}
	})
}

// followerCapacity is the rate of PUTs that the links of limitFollowerBandwidth carry.
const followerCapacity = 1130

func (f *fixture) limitFollowerBandwidth() { f.Network.SetBandwidth(200_000, f.listFollowerIDs()...) }

func (f *fixture) listFollowerIDs() []uint32 {
	leaderID := getLeaderID(f.listRanges()[0])
	return slices.DeleteFunc(f.ListNodeIDs(), func(nodeID uint32) bool { return nodeID == leaderID })
}

func TestGrowingCommitLatencyIsRefused(t *testing.T) {
	t.Parallel()
	const secondCount = 10
	for roundTrip, maxMeanLatency := range map[time.Duration]time.Duration{20 * time.Millisecond: 700 * time.Millisecond, 350 * time.Millisecond: 1400 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runWithOneRange(t, func(f *fixture, offerPuts func(int, time.Duration, time.Duration) *admissionReport) {
				f.setSiteRoundTrip(func() time.Duration { return roundTrip })
				offerPuts(100, 0, 4*time.Second)
				f.limitFollowerBandwidth()
				report := offerPuts(followerCapacity*105/100, 15*time.Second, secondCount*time.Second)
				commitRate, meanLatency := report.countCommits()/secondCount, time.Duration(report.latencySum.Load()/max(1, report.countCommits()))
				f.t.Logf("round trip %v: %d PUT/s with a mean latency of %v", roundTrip, commitRate, meanLatency)
				if report.countRefusals() == 0 || commitRate < followerCapacity*3/4 || meanLatency > maxMeanLatency {
					f.t.Errorf("expected refusals, three quarters of %d PUT/s and at most %v", followerCapacity, maxMeanLatency)
				}
			})
		})
	}
}

// At this distance and rate, the store reports its backlog in place of the latency. Refusals lower that backlog, although nothing queues.
func TestOverloadOfADistantRangeEndsWithItsCause(t *testing.T) {
	runWithOneRange(t, func(f *fixture, offerPuts func(int, time.Duration, time.Duration) *admissionReport) {
		f.setSiteRoundTrip(func() time.Duration { return 350 * time.Millisecond })
		offerPuts(100, 0, 4*time.Second)
		f.Network.SetBandwidth(120_000, f.listFollowerIDs()...)
		if offerPuts(1000, 0, 8*time.Second).countRefusals() == 0 {
			f.t.Error("no PUT was refused on the slow links, expected an overload")
		}
		f.Network.SetBandwidth(0, f.ListNodeIDs()...)
		if refusalCount := offerPuts(1000, 8*time.Second, 2*time.Second).countRefusals(); refusalCount > 0 {
			f.t.Errorf("%d PUTs were refused 8 s after the links had recovered, expected none", refusalCount)
		}
	})
}

func TestQueueInWhichAttemptsTimeOutIsRefused(t *testing.T) {
	offerPutsThatTimeOut(t, 500, func(t *testing.T, report *admissionReport) {
		if report.countRefusals() < 9*report.countCommits() {
			t.Errorf("%d PUTs were refused and %d admitted, expected nine in ten to be refused", report.countRefusals(), report.countCommits())
		}
	})
}

// At 30 PUT/s no mutation waits for the window of its store, so only the attempts that time out show the overload.
func TestQueueInWhichAttemptsTimeOutIsRefusedBeforeTheWindowFills(t *testing.T) {
	offerPutsThatTimeOut(t, 30, func(t *testing.T, report *admissionReport) {
		if 3*report.countRefusals() < report.countCommits() {
			t.Errorf("%d PUTs were refused and %d admitted, expected one in four to be refused", report.countRefusals(), report.countCommits())
		}
	})
}

// offerPutsThatTimeOut offers rate PUT/s to a leader that commits nothing for 6 s, and answers each attempt as one with
// a long queue does. checkReport gets the outcomes of the last second.
func offerPutsThatTimeOut(t *testing.T, rate int, checkReport func(*testing.T, *admissionReport)) {
	const settlingTime, duration = 5 * time.Second, time.Second
	transports := map[uint32]*rpc.Transport{}
	options := limitWrites(0, true)
	options.Configure = func(nodeID uint32, config *indexserver.Config) { transports[nodeID] = config.Transport }
	runFixture(t, options, func(f *fixture) {
		clients, nextName := f.addGateways(3), makeIncreasingNames()
		f.offerAdmittedPuts(clients, nextName, 100, 0, 2*time.Second)
		endTime := time.Now().Add(settlingTime + duration)
		indexpb.MutateMethod.Handle(transports[getLeaderID(f.listRanges()[0])], func(ctx context.Context, request *indexpb.WriterBatch) (*indexpb.Response, error) {
			deadline, _ := ctx.Deadline()
			status, latency := indexpb.Status_UNKNOWN, time.Until(deadline)*3/4
			if time.Now().After(endTime) {
				status = indexpb.Status_OK
			}
			time.Sleep(latency)
			response := &indexpb.Response{CommitLatencyUs: uint32(latency.Microseconds())}
			for _, mutation := range request.Mutations {
				result := &indexpb.Result{Status: status}
				result.Digest = result.ComputeMutationDigest(request.WriterId, mutation)
				response.Results = append(response.Results, result)
			}
			return response, nil
		})
		checkReport(f.t, f.offerAdmittedPuts(clients, nextName, rate, settlingTime, duration))
	})
}
