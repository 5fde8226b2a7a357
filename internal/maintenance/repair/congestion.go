package repair

import (
	"context"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/erasure"
)

const (
	// A site is suspected after slowTransferCount consecutive reads that each spent slowTransferTime in the network.
	// The link scheduler has then reduced this node's transfers to its minimum, without effect.
	slowTransferTime  = 500 * time.Millisecond
	slowTransferCount = 4
	// congestionFactor is how much faster a read within this node's site must then be.
	congestionFactor = 4
	// congestionPeriod is how long the result of that comparison is valid.
	congestionPeriod = time.Minute
)

// congestionDetector finds a congested link to another site. Rebuilds then use partial sums from the third site, which
// halves their inter-site traffic. That multiplies the traffic within the sites, so it must not follow from a slow machine.
type congestionDetector struct {
	mutex      sync.Mutex
	slowCounts [erasure.SiteCount]int
	// congestedSlots are those of one site, or none, until expiryTime.
	congestedSlots erasure.SlotSet
	expiryTime     time.Time
}

// recordTransfer reports whether the caller should compare the transfer with a local one.
func (d *congestionDetector) recordTransfer(site int, duration time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if duration < slowTransferTime {
		d.slowCounts[site] = 0
		return false
	}
	d.slowCounts[site]++
	if d.slowCounts[site] < slowTransferCount || time.Now().Before(d.expiryTime) {
		return false
	}
	d.slowCounts = [erasure.SiteCount]int{}
	d.congestedSlots = erasure.SlotSet{}
	d.expiryTime = time.Now().Add(congestionPeriod)
	return true
}

func (d *congestionDetector) markCongested(site int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.congestedSlots = erasure.AllSlots(erasure.MaxWidth).InSite(site)
}

func (d *congestionDetector) listCongestedSlots() erasure.SlotSet {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Now().After(d.expiryTime) {
		return erasure.SlotSet{}
	}
	return d.congestedSlots
}

// checkCongestion follows a read from slot that spent duration in the network.
func (t *target) checkCongestion(ctx context.Context, slot int, firstBlock, blockCount uint32, duration time.Duration) {
	nodeID := t.service.config.Transport.NodeID()
	localSite := int(t.service.config.Source.Map().Nodes[nodeID].GetSite())
	if erasure.SlotSite(slot) == localSite || !t.service.congestion.recordTransfer(erasure.SlotSite(slot), duration) {
		return
	}
	for localSlot := range t.online.InSite(localSite).Without(t.slot).All() {
		if t.NodeIds[localSlot] == nodeID {
			continue
		}
		read, err := t.readShard(ctx, t.locateShard(localSlot), firstBlock, blockCount)
		read.blocks.Release()
		if err == nil && congestionFactor*read.transferTime < duration {
			t.service.congestion.markCongested(erasure.SlotSite(slot))
		}
		return
	}
}
