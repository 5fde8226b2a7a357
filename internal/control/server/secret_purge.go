package server

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/timing"
)

const secretPurgeInterval = 10 * time.Second

// runSecretPurge removes the secrets that were stored before the first master key from the store's log and files. It does
// that once for each store, when all of them are encrypted.
func (s *Server) runSecretPurge(ctx context.Context, host *replication.Host) {
	// The status of the replica can lag behind its map, so a purge follows the first such map by one interval.
	for wasEncrypted := false; timing.Sleep(ctx, secretPurgeInterval); {
		m := s.config.Client.Map()
		status, hasReplica := host.Status(control.GroupID)
		if machine := s.machine.Load(); hasReplica && machine != nil {
			m = machine.Map()
		}
		if m.MasterKey.GetModifiedVersion() == 1 { // The cluster was created with it.
			return
		}
		if wasEncrypted && !m.AreDeletionsSuspended() {
			isPurged, err := host.PurgeSecretsOnce(ctx, map[uint64]uint64{control.GroupID: status.AppliedIndex})
			if isPurged {
				s.logger.Info("purged unencrypted secrets from the control store")
			}
			if err == nil {
				return
			}
			s.logger.Debug("the purge of the control store will be repeated", "error", err)
		}
		wasEncrypted = areSecretsEncrypted(m)
	}
}

func areSecretsEncrypted(m *cluster.Map) bool {
	return m.MasterKey != nil && len(listUnencryptedAccessKeys(m)) == 0
}
