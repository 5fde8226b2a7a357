package client

import (
	"context"
	"errors"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

const (
	// maxRightsAge is the age of the last check beyond which the cached rights authorize nothing.
	maxRightsAge = 2 * time.Second
	// unknownRightsAge is the highest age.
	unknownRightsAge = time.Hour
	// rightsTimeout exceeds minContactDuration.
	rightsTimeout = 5 * time.Second
)

var errOldRights = errors.New("neither control nor a peer has confirmed the cached access rights")

// rightsCheck is the last comparison of the cached rights with those of control or of the peers. It is immutable.
type rightsCheck struct {
	// startTime precedes the request of that comparison, so a pause cannot make a check appear recent.
	startTime time.Time
	// superseded is closed by the next check.
	superseded chan struct{}
}

// computeAge also compares the wall clocks, because the monotonic clock omits a suspension of the machine.
func computeAge(startTime, now time.Time) time.Duration {
	if !now.After(startTime) {
		return 0
	}
	return min(max(now.Sub(startTime), now.Round(0).Sub(startTime.Round(0))), unknownRightsAge)
}

func (c *Client) getRightsAge(now time.Time) time.Duration {
	return computeAge(c.rightsCheck.Load().startTime, now)
}

// ConfirmRights returns nil once the cached map has the changes of rights that control or, without it, the peers had
// shortly before the call. While heartbeats arrive, it only reads the clock.
func (c *Client) ConfirmRights(ctx context.Context) error {
	now := time.Now()
	if c.getRightsAge(now) <= maxRightsAge || c.Map().Version == 0 { // The empty map has no rights.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rightsTimeout)
	defer cancel()
	for check := c.rightsCheck.Load(); computeAge(check.startTime, now) > maxRightsAge; check = c.rightsCheck.Load() {
		timing.Notify(c.keyPollWake)
		select {
		case <-check.superseded:
		case <-time.After(keyPollInterval):
		case <-ctx.Done():
			return errOldRights
		case <-c.lifetime.Done():
			return ErrClosed
		}
	}
	return nil
}

// recordRightsCheck notes that the cached map has the answer to a request that was sent after startTime.
func (c *Client) recordRightsCheck(startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.rightsCheck.Load(); startTime.After(previous.startTime) {
		c.rightsCheck.Store(&rightsCheck{startTime: startTime, superseded: make(chan struct{})})
		close(previous.superseded)
	}
}
