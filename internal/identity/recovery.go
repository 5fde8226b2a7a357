package identity

import (
	"errors"
)

// AdmitForRecovery labels an unlabeled index directory although no control leader exists, so that its stores
// open. mountPoint is the directory's according to the map that is being recovered.
func (r *Resolver) AdmitForRecovery(clusterID uint64, mountPoint string) error {
	return r.updateState(func(next *state) error {
		if r.config.Directory == "" || clusterID == 0 {
			return errors.New("the node has no index directory, or the cluster ID is zero")
		}
		if err := r.adoptClusterID(next, clusterID); err != nil {
			return err
		}
		next.hasJoined = true
		next.knownMountPoint = mountPoint
		if _, err := r.readLabel(); !errors.Is(err, errNoLabel) {
			return err
		}
		if err := r.checkMountPoint(next); err != nil {
			return err
		}
		return r.writeLabel(clusterID, stageJoined)
	})
}
