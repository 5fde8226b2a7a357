package server

import (
	"context"
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/control/schedule"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/encryption/keyring"
)

// activateMasterKey commits the master key that schedule.PlanMasterKey selects, if any.
func (l *leader) activateMasterKey(ctx context.Context, observation *schedule.Observation) {
	id := encryption.KeyID(schedule.PlanMasterKey(observation))
	// A newer map may have a node that the plan has not considered.
	if id == 0 || l.getMap().Version != observation.Map.Version {
		return
	}
	key, err := keyring.DescribeMasterKey(l.config.GetMasterKey(), id)
	if err != nil { // The local file has changed since the node's last heartbeat, and the next one reports that.
		return
	}
	key.ModifiedVersion = observation.Map.MasterKey.GetModifiedVersion()
	if l.commitChange(ctx, &clusterpb.MapUpdate{MasterKey: key}) {
		l.logger.Info("activated a master key", "id", id.String())
	}
}

// encryptSecrets keeps the secrets of new access keys out of the log. It clears the checksum of a command that it changes.
// It does not change a damaged one, which the state machine rejects.
func (l *leader) encryptSecrets(command *controlpb.Command) error {
	keys, masterKey := command.GetChangeMap().GetAccessKeys(), l.getMap().MasterKey
	if masterKey == nil || !slices.ContainsFunc(keys, hasClearSecret) || command.IsDamaged() {
		return nil
	}
	command.Checksum = 0
	return keyring.EncryptSecrets(keys, masterKey)
}

func hasClearSecret(key *clusterpb.AccessKey) bool { return key.Secret != "" }
