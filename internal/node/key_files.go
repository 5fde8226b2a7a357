package node

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/internal/worker"
)

// keyReloadInterval separates the reads of the key files, so that a rotation needs no restart.
const keyReloadInterval = time.Second

// masterKeyState is the immutable result of reading master-key.json.
type masterKeyState struct {
	// inUse keeps an active key that the file has lost, so that one wrong copy cannot make all nodes unready.
	inUse *encryption.MasterKey
	// report describes the file, because a restart would depend on it. It is nil on a node that gets no secrets.
	report *controlpb.KeyReport
}

// followKeyFiles reads the key files of a gateway or control node now, and then periodically. A wrong file does not
// prevent the start, because the other roles need no key.
func (n *Node) followKeyFiles() error {
	n.masterKey.Store(&masterKeyState{})
	n.secretCipher = &backup.SecretCipher{GetActiveKey: n.Control.GetActiveMasterKey, GetMasterKey: n.getMasterKey}
	if err := n.secretCipher.SetSecret(n.environment.RootKey.SecretKey); err != nil || !cluster.NeedsSecrets(n.mapNode.Roles) {
		return err
	}
	n.reloadMasterKey()
	workers := worker.NewGroup()
	workers.Go(func(ctx context.Context) {
		for hasFailed := false; timing.Sleep(ctx, keyReloadInterval); {
			n.reloadMasterKey()
			err := n.reloadRootKey()
			if err != nil && !hasFailed {
				n.logger.Warn("root-key.json cannot be read; a metadata recovery may need its previous contents", "error", err)
			}
			hasFailed = err != nil
		}
	})
	n.addCloser(workers.Close)
	return nil
}

// reloadRootKey follows a rotation of the root key, under which recovery points hold the access keys until a master key is active.
func (n *Node) reloadRootKey() error {
	if n.environment.LoadRootKey == nil || !n.self.HasRole(config.RoleControl) {
		return nil
	}
	key, err := n.environment.LoadRootKey()
	if err != nil {
		return err
	}
	return n.secretCipher.SetSecret(key.SecretKey)
}

func (n *Node) reloadMasterKey() {
	if n.environment.LoadMasterKey == nil {
		return
	}
	previous := n.masterKey.Load()
	key, err := n.environment.LoadMasterKey()
	next := &masterKeyState{inUse: key, report: &controlpb.KeyReport{MasterKeyIds: key.ListIDs()}}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		if next.report.Failure = err.Error(); next.report.Failure != previous.report.GetFailure() {
			n.logger.Error("master-key.json cannot be read", "error", err)
		}
	}
	if n.checkMasterKey(key) != nil && n.checkMasterKey(previous.inUse) == nil {
		next.inUse = previous.inUse
	}
	n.masterKey.Store(next)
}

func (n *Node) getMasterKey() *encryption.MasterKey { return n.masterKey.Load().inUse }

// checkMasterKey fails if the node needs the active master key, and key does not hold it.
func (n *Node) checkMasterKey(key *encryption.MasterKey) error {
	active := n.Control.GetActiveMasterKey()
	if active == nil || !cluster.NeedsSecrets(n.mapNode.Roles) {
		return nil
	}
	return key.CheckKey(encryption.KeyID(active.Id))
}
