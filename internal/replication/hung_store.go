package replication

import (
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/timing"
)

const (
	// hungStoreTimeout is long because a failure restarts the store, after which its replicas are unconfirmed.
	hungStoreTimeout  = 2 * time.Minute
	syncCheckInterval = 5 * time.Second
)

// monitorSyncs fails the store when its sync counter stops, which even an idle store advances every second.
// It runs outside the event loop, because a hung drive can block that. It counts its own intervals, so that a
// pause of the process is no hang. Neither is a shortage of file descriptors.
func (w *logWriter) monitorSyncs() {
	h := w.host
	var lastSyncCount uint64
	var stallDuration time.Duration
	for timing.Sleep(h.ctx, syncCheckInterval) {
		stallDuration += syncCheckInterval
		if syncCount := h.witness.evidence.syncCount.Load(); syncCount != lastSyncCount || h.store.IsWaitingForDescriptor() {
			lastSyncCount, stallDuration = syncCount, 0
		}
		if stallDuration < hungStoreTimeout {
			continue
		}
		if len(h.nodeWitnesses.ListBlockingNodes()) == 0 {
			h.store.Fail(fmt.Errorf("no sync has completed for %v; the drive may be hung", hungStoreTimeout))
			return
		}
		stallDuration = 0
		h.inbox.postTask(h.nodeWitnesses.failIfReplaceable)
	}
}
