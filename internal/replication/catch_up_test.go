package replication_test

import (
	"strings"
	"testing"
	"time"
)

func TestReturningFollowerGetsItsBacklogOnceAndPaced(t *testing.T) {
	verifyCatchUp(t, 0, 105)
}

// Without an append in flight, Raft probes the follower, and repeats the first entries until that answers.
func TestRepeatedProbesOfReturningFollowerArePaced(t *testing.T) {
	verifyCatchUp(t, time.Second, 200)
}

// verifyCatchUp pauses a follower after idleTime, and requires that the leader then reads at most maxPercent of its backlog.
// The pause is long enough for the leader to find the follower dead, and short enough for the
// connections to keep their queued read rounds.
func verifyCatchUp(t *testing.T, idleTime time.Duration, maxPercent int) {
	const commandBytes, interval, pause = 20_000, 10 * time.Millisecond, 2500 * time.Millisecond
	const backlogBytes = commandBytes * int(pause/interval)
	runCluster(t, clusterOptions{}, func(t *testing.T, c *testCluster) {
		c.moveLeader(rootGroupID, 1)
		c.runUntilEnd(func() {
			c.Host(1).ReadIndexAsync(rootGroupID, func(error) {})
			time.Sleep(interval)
		})
		time.Sleep(idleTime)
		c.Network.Pause(2)
		time.Sleep(pause / 2)
		for range pause / interval {
			c.Host(1).ProposeAsync(rootGroupID, []byte("key="+strings.Repeat("v", commandBytes)), func(any, error) {})
			time.Sleep(interval / 2)
		}
		c.Network.Resume(2)

		totalBytes := 0
		for range 100 {
			time.Sleep(interval)
			previousBytes := totalBytes
			totalBytes = c.sumMetric("catch_up_bytes_total", 1)
			if totalBytes-previousBytes > backlogBytes/2 {
				t.Fatalf("leader read %d bytes in %v, expected at most %d", totalBytes-previousBytes, interval, backlogBytes/2)
			}
		}
		if totalBytes > backlogBytes*maxPercent/100 {
			t.Errorf("leader read %d bytes for a backlog of %d", totalBytes, backlogBytes)
		}
		requireEqual(t, "applied index", c.getStatus(2, rootGroupID).AppliedIndex, c.getStatus(1, rootGroupID).AppliedIndex)
	})
}
