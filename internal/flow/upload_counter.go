package flow

import "time"

// UploadCounter follows the number of uploads between their first record and their release. It is not
// safe for concurrent use.
type UploadCounter struct {
	period      time.Duration
	uploadCount int
	// The highest counts in the current and in the previous period.
	currentPeak, previousPeak int
	periodStart               time.Time
}

// NewUploadCounter returns a counter without uploads.
func (p *Policy) NewUploadCounter() *UploadCounter {
	return &UploadCounter{period: p.Stripes.ConcurrencyPeriod}
}

// Add counts an upload.
func (c *UploadCounter) Add(now time.Time) {
	if elapsed := now.Sub(c.periodStart); elapsed >= c.period {
		c.previousPeak = c.currentPeak
		c.currentPeak = 0
		c.periodStart = now
		if elapsed >= 2*c.period {
			c.previousPeak = 0
		}
	}
	c.uploadCount++
	c.currentPeak = max(c.currentPeak, c.uploadCount)
}

// Remove ends an upload.
func (c *UploadCounter) Remove() { c.uploadCount-- }

// Peak returns the highest recent count.
func (c *UploadCounter) Peak() int { return max(c.currentPeak, c.previousPeak) }
