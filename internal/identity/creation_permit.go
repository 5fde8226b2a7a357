package identity

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/identity/identitypb"
)

// CreationPermit allows the creation of one cluster. It is kept outside the node's drives.
type CreationPermit interface {
	IsValid() bool
	// Consume makes the permit permanently invalid.
	Consume() error
}

// checkCreationPermit returns an error if the empty directories that responses describe may be the bare mount points of
// an existing cluster's drives.
func (r *Resolver) checkCreationPermit(responses map[uint32]*identitypb.SurveyResponse) error {
	// Only a permitted creation gives a cluster ID to a node that has not joined.
	if r.config.CreationPermit == nil || r.config.CreationPermit.IsValid() || r.ClusterID() != 0 {
		return nil
	}
	path := r.config.FS.PathJoin(r.config.Directory, r.config.CreationPermitName)
	if _, err := r.config.FS.Stat(path); err == nil {
		return nil
	}
	for _, seed := range r.config.Seeds {
		if response := responses[seed.Id]; response != nil && seed.Roles.GetStorage() && !response.AreDrivesMounted {
			return fmt.Errorf("a data drive of node %q is no mount point; mount the drives or, for a new and empty cluster on plain directories, create the file %s",
				seed.Name, path)
		}
	}
	return nil
}

// consumeCreationPermit waits for a map, which shows that the cluster exists. Each node may have a copy of the permit.
func (r *Resolver) consumeCreationPermit(ctx context.Context) {
	for r.config.CreationPermit != nil {
		current := r.state.Load()
		if current.isRegistered {
			if err := r.config.CreationPermit.Consume(); err != nil {
				r.config.Logger.Warn("the creation permit remains", "error", err)
			}
			return
		}
		select {
		case <-current.changed:
		case <-ctx.Done():
			return
		}
	}
}
