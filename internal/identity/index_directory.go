package identity

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/tristore/tristore/internal/replication"
)

const wrongDriveRemedy = "keep its contents, and mount the right drive or a new one there"

// AdmitStore is called before each attempt to open a store in the index directory. It reads the label
// anew, because another drive may have been mounted there since the last attempt.
func (r *Resolver) AdmitStore() (owner replication.Owner, err error) {
	err = r.updateState(func(next *state) (err error) {
		owner, err = r.admitDirectory(next)
		return err
	})
	return owner, err
}

func (r *Resolver) admitDirectory(next *state) (replication.Owner, error) {
	if err := r.CheckConflict(); err != nil {
		return replication.Owner{}, err
	}
	found, err := r.readLabel()
	isUnlabeled := errors.Is(err, errNoLabel)
	switch {
	case isUnlabeled:
		err = r.checkUnlabeledDirectory(next)
	case err == nil:
		err = r.checkLabel(next, found)
	}
	if err == nil && next.isRegistered && (isUnlabeled || found.stage == stageProposed) {
		err = r.writeLabel(next.clusterID, stageJoined)
	}
	if err != nil {
		return replication.Owner{}, err
	}
	if next.clusterID == 0 { // The drive was mounted after the start.
		next.clusterID = found.clusterID
		next.hasJoined = found.stage != stageProposed
	}
	next.mountPoint = r.findMountPoint()
	return replication.Owner{ClusterID: next.clusterID, AdoptsLegacyStore: found.stage == stageLegacy}, nil
}

func (r *Resolver) checkLabel(current *state, found label) error {
	switch {
	case current.clusterID != 0 && found.clusterID != current.clusterID:
		return fmt.Errorf("index directory %s belongs to cluster %016x, and this is cluster %016x; %s",
			r.config.Directory, found.clusterID, current.clusterID, wrongDriveRemedy)
	case found.stage != stageLegacy && found.nodeID != r.config.NodeID:
		return fmt.Errorf("index directory %s belongs to node %s; %s", r.config.Directory, r.describeNode(found.nodeID), wrongDriveRemedy)
	}
	return nil
}

func (r *Resolver) checkUnlabeledDirectory(current *state) error {
	if !current.isRegistered {
		return fmt.Errorf("index directory %s is empty or has no valid label: %w", r.config.Directory, ErrUndecided)
	}
	return r.checkMountPoint(current)
}

// checkMountPoint refuses the bare mount point of an unmounted drive.
func (r *Resolver) checkMountPoint(current *state) error {
	expected := cmp.Or(current.mountPoint, current.knownMountPoint)
	if strings.HasPrefix(r.config.Directory+"/", expected+"/") && len(r.findMountPoint()) < len(expected) {
		return fmt.Errorf("index directory %s was on mount point %s, which is not mounted", r.config.Directory, expected)
	}
	return nil
}

// findMountPoint returns the longest prefix of the index directory that is a mount point, or "".
func (r *Resolver) findMountPoint() string {
	if r.config.IsMountPoint == nil {
		return ""
	}
	path := r.config.Directory
	for path != filepath.Dir(path) && !r.config.IsMountPoint(path) {
		path = filepath.Dir(path)
	}
	return path
}

// IndexMountPoint returns the mount point on which the index directory was last admitted, or "".
func (r *Resolver) IndexMountPoint() string { return r.state.Load().mountPoint }

// UpgradeLabel replaces a label of version 1. Call it when all stores of the node are open, and so have
// the cluster ID. A store without one that is later moved into the directory is then refused.
func (r *Resolver) UpgradeLabel() error {
	return r.updateState(func(current *state) error {
		found, err := r.readLabel()
		if err != nil || found.stage != stageLegacy || found.clusterID != current.clusterID {
			return err
		}
		return r.writeLabel(found.clusterID, stageJoined)
	})
}
