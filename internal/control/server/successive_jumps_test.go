package server

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

// jumpModel runs successive leaders with the same nodes. Virtual time is the monotonic clock of each leader, so the true
// time lags behind it by the sum of the jumps.
type jumpModel struct {
	timeModel
	t        *testing.T
	lag      time.Duration
	carriers [cluster.SiteCount]control.MeasuredTimeCarrier
}

func (j *jumpModel) readTrueTime() time.Time { return time.Now().Add(-j.lag) }

func (j *jumpModel) startTerm() {
	record, _ := j.buildTimeRecord(j.clusterMap)
	j.timeSource = newTimeSource(j.Clock, 0, int64(cluster.Duration(record.TimeMs)))
	j.startMeasuredClock(int64(cluster.Duration(max(record.MeasuredMs, j.clusterMap.Header.ClockHistory.GetReachedMeasuredMs()))))
}

func (j *jumpModel) runRounds(roundCount int) {
	for range roundCount {
		j.clusterMap.Header.ClockHistory = j.updateTime(j.clusterMap, true)
		for nodeID := range j.clusterMap.Nodes {
			heartbeat, response, carrier := buildExactHeartbeat(j.readTrueTime()), new(controlpb.MapResponse), &j.carriers[nodeID-1]
			bootClock := time.Duration(heartbeat.GetBootClockNs()) - time.Hour
			heartbeat.ClusterTimeNs, heartbeat.MeasuredTimeNs = j.ReadNs(), carrier.ReadNs(bootClock)
			j.recordHeartbeat(j.clusterMap, nodeID, heartbeat)
			j.reportTime(response)
			if j.limitFirstMeasuredTime(j.clusterMap, heartbeat, response); response.MeasuredTimeNs != 0 {
				carrier.Accept(response.MeasuredTimeNs, 0, bootClock)
			}
		}
		j.checkLead()
		time.Sleep(membershipInterval)
	}
}

// jump advances the monotonic clock of the leader, too little for it to detect.
func (j *jumpModel) jump(length time.Duration) {
	time.Sleep(length)
	j.lag += length
	j.checkLead()
}

func (j *jumpModel) measureLead() time.Duration {
	return time.UnixMilli(j.readMeasuredMs()).Sub(j.readTrueTime())
}

// checkLead fails if a retention could end early.
func (j *jumpModel) checkLead() {
	if lead := j.measureLead(); lead > clusterpb.RetentionMargin {
		j.t.Fatalf("the measured time is %v ahead after jumps of %v, expected at most %v", lead, j.lag, clusterpb.RetentionMargin)
	}
}

func TestShortJumpsOfSuccessiveLeadersStayWithinTheRetentionMargin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, runTerm := range map[string]func(*jumpModel){
		"the term ends with the jump":     func(j *jumpModel) { j.runRounds(40); j.jump(1500 * time.Millisecond) },
		"the nodes receive the jump":      func(j *jumpModel) { j.runRounds(20); j.jump(1500 * time.Millisecond); j.runRounds(20) },
		"the jump precedes any heartbeat": func(j *jumpModel) { j.jump(1900 * time.Millisecond); j.runRounds(20) },
		"no heartbeat follows the jump":   func(j *jumpModel) { j.jump(1900 * time.Millisecond) },
		"every node restarts after the jump": func(j *jumpModel) {
			j.runRounds(10)
			j.jump(1500 * time.Millisecond)
			for i := range j.carriers {
				j.runRounds(4)
				j.carriers[i] = control.MeasuredTimeCarrier{}
			}
			j.runRounds(4)
		},
		"random jumps": func(j *jumpModel) {
			j.runRounds(random.IntN(12))
			j.jump(time.Duration(random.IntN(1500)) * time.Millisecond)
			j.runRounds(random.IntN(12))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				j := &jumpModel{timeModel: newTimeModel(control.NewClock(time.Now), 0, time.Now().Add(-time.Minute)), t: t}
				j.clusterMap.Header.ClusterVersion = uint32(release.MeasuredTime)
				j.runRounds(20)
				for range 20 {
					j.startTerm()
					runTerm(j)
				}
				j.startTerm()
				j.runRounds(20)
				if lead := j.measureLead(); lead.Abs() > 2*maxClockSampleDelay {
					t.Errorf("the measured time is %v ahead under a leader without a jump, expected at most %v in either direction", lead, 2*maxClockSampleDelay)
				}
			})
		})
	}
}
