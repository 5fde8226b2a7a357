package node

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/timing"
)

// keyReloadInterval separates the reads of the key files, so that a rotation needs no restart.
const keyReloadInterval = 5 * time.Second

// keyState is the immutable result of reading the key files.
type keyState struct {
	// inUse keeps an active master key that the files have lost, so that one wrong copy cannot make all nodes unready.
	inUse encryption.KeyFiles
	// report describes the files, because a restart or a recovery would depend on them.
	report *controlpb.KeyReport
}

// readKeyFiles implements Environment.ReadKeyFiles for a security directory.
func readKeyFiles(file *config.Cluster, self *config.Node) (files encryption.KeyFiles, err error) {
	files.MasterKey, err = file.LoadMasterKey()
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if !self.HasRole(config.RoleControl) {
		return files, err
	}
	rootKey, rootErr := file.LoadRootKey()
	files.RootSecret = rootKey.SecretKey
	return files, errors.Join(err, rootErr)
}

// followKeyFiles reads the key files of a gateway or control node now, and then periodically.
func (n *Node) followKeyFiles() error {
	n.keys.Store(&keyState{})
	if !cluster.NeedsSecrets(n.mapNode.Roles) {
		return nil
	}
	if err := n.reloadKeyFiles(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var reloads sync.WaitGroup
	reloads.Go(func() {
		for timing.Sleep(ctx, keyReloadInterval) {
			_ = n.reloadKeyFiles() // The heartbeat reports a failure.
		}
	})
	n.addCloser(func() {
		cancel()
		reloads.Wait()
	})
	return nil
}

func (n *Node) reloadKeyFiles() error {
	files, err := n.environment.ReadKeyFiles()
	report := &controlpb.KeyReport{MasterKeyIds: files.MasterKey.ListIDs()}
	if n.self.HasRole(config.RoleControl) {
		report.RootKeyIds = files.ListRootKeyIDs()
		report.RunningRootKeyId = uint64(encryption.ComputeRootKeyID(n.environment.RootKey.SecretKey))
	}
	if err != nil {
		report.Failure = err.Error()
	}
	if previous := n.getKeyFiles().MasterKey; n.checkMasterKey(files.MasterKey) != nil && n.checkMasterKey(previous) == nil {
		files.MasterKey = previous
	}
	n.keys.Store(&keyState{inUse: files, report: report})
	return err
}

func (n *Node) getKeyFiles() encryption.KeyFiles { return n.keys.Load().inUse }

// checkMasterKey fails if the node needs the active master key, and masterKey does not hold it.
func (n *Node) checkMasterKey(masterKey *encryption.MasterKey) error {
	active := n.Control.ActiveMasterKey()
	if active == nil || !cluster.NeedsSecrets(n.mapNode.Roles) {
		return nil
	}
	return masterKey.CheckKey(encryption.KeyID(active.Id))
}
