package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/identity"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

var (
	surveyMethod       = rpc.NewMethod[recoverypb.SurveyRequest, recoverypb.Survey](710, "recovery.Survey", rpc.AdminOnly)
	admitMethod        = rpc.NewMethod[recoverypb.AdmitRequest, rpc.Empty](711, "recovery.Admit", rpc.AdminOnly)
	abandonMethod      = rpc.NewMethod[recoverypb.AbandonRequest, rpc.Empty](719, "recovery.Abandon", rpc.AdminOnly)
	applyLogMethod     = rpc.NewMethod[recoverypb.ApplyLogRequest, rpc.Empty](721, "recovery.ApplyLog", rpc.AdminOnly)
	reserveMethod      = rpc.NewMethod[recoverypb.Reservation, rpc.Empty](720, "recovery.ReserveIncarnation", rpc.AdminOnly)
	restoreMethod      = rpc.NewMethod[recoverypb.RestoreRequest, recoverypb.RestoreResponse](712, "recovery.Restore", rpc.AdminOnly)
	readSurvivorMethod = rpc.NewMethod[recoverypb.SurvivorRequest, recoverypb.SurvivorPage](713, "recovery.ReadSurvivor", rpc.IndexNodes|rpc.ControlNodes)
	undeleteMethod     = rpc.NewMethod[recoverypb.UndeleteRequest, recoverypb.UndeleteResponse](714, "recovery.Undelete", rpc.AdminOnly)
	archiveMethod      = rpc.NewMethod[recoverypb.ArchiveRequest, rpc.Empty](718, "recovery.ArchiveSurvivors", rpc.AdminOnly)
)

var errConcurrentRecovery = errors.New("another recovery is running on this node")

// scratchDirectoryName is the subdirectory of the index directory in which a restoration sorts the log.
const scratchDirectoryName = "recovery"

// Store is the index or control store of a node.
type Store struct {
	Backup *backup.Service
	// Callers may read its rows.
	Callers rpc.Callers
	// GetHost returns the host, or the store's failure, or neither while the node waits to join the cluster.
	GetHost func() (*replication.Host, error)
}

// ControlReader provides the cluster map and the rows of extents.
type ControlReader interface {
	cluster.Source
	GetExtent(ctx context.Context, extentID uint64) (*clusterpb.Extent, error)
}

// Config configures a Service.
type Config struct {
	Transport *rpc.Transport
	Source    ControlReader
	Identity  *identity.Resolver
	// FS and Directory locate the index directory.
	FS        vfs.FS
	Directory string
	// Stores holds those of the node's roles, by the name of their directory.
	Stores map[string]Store
	// Cipher comes from root-key.json and master-key.json.
	Cipher *backup.SecretCipher
	// GetClusterVersion also works without a control leader, on a node with a control replica.
	GetClusterVersion func() release.Version
	// Objects is nil without the gateway role.
	Objects *object.Store
	// Drives is nil without the storage role.
	Drives *drive.Service
	Logger *slog.Logger
}

// Service serves the recovery methods of one node. It has no goroutine of its own.
type Service struct {
	config           Config
	isRestoring      atomic.Bool
	restoredRowCount atomic.Uint64
}

// Serve registers the handlers of a node.
func Serve(config Config) *Service {
	s := &Service{config: config}
	surveyMethod.Handle(config.Transport, s.surveyStore)
	admitMethod.Handle(config.Transport, func(_ context.Context, request *recoverypb.AdmitRequest) (*rpc.Empty, error) {
		return &rpc.Empty{}, config.Identity.AdmitForRecovery(request.ClusterId, request.IndexMountPoint)
	})
	archiveMethod.Handle(config.Transport, s.archiveSurvivors)
	abandonMethod.Handle(config.Transport, s.abandonReplicas)
	applyLogMethod.Handle(config.Transport, s.applyAbandonedLog)
	reserveMethod.Handle(config.Transport, s.reserveIncarnation)
	restoreMethod.Handle(config.Transport, s.restoreGroups)
	readSurvivorMethod.Handle(config.Transport, s.readSurvivor)
	if config.Objects != nil {
		undeleteMethod.Handle(config.Transport, s.undeleteObject)
	}
	return s
}

// RemoveScratchDirectory removes the rows that a restoration has left because its process ended.
func (s *Service) RemoveScratchDirectory() error {
	directory := filepath.Join(s.config.Directory, scratchDirectoryName)
	if _, err := s.config.FS.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		if !s.isRestoring.CompareAndSwap(false, true) {
			return errConcurrentRecovery
		}
		defer s.isRestoring.Store(false)
		if err := s.config.FS.RemoveAll(directory); err != nil {
			return err
		}
	}
	// A restoration that has ended has removed the directory without a sync, so a power loss could bring it back.
	parent, err := s.config.FS.OpenDir(s.config.Directory)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

func (s *Service) findHost(name string) (Store, *replication.Host, error) {
	store, hasRole := s.config.Stores[name]
	if !hasRole {
		return store, nil, fmt.Errorf("the node has no %q store", name)
	}
	host, err := store.GetHost()
	if host == nil {
		return store, nil, cmp.Or(err, identity.ErrUndecided)
	}
	return store, host, nil
}

func (s *Service) surveyStore(_ context.Context, request *recoverypb.SurveyRequest) (*recoverypb.Survey, error) {
	survey := &recoverypb.Survey{ClusterId: s.config.Identity.ClusterID(), MapVersion: s.config.Source.Map().Version, RestoredRowCount: s.restoredRowCount.Load()}
	survey.ReadsSummaries = true
	survey.ClusterVersion = uint32(s.config.GetClusterVersion())
	if s.config.Drives != nil {
		survey.AwaitsCommittedMap = s.config.Drives.AwaitsCommittedMap()
		survey.UnmappedFences = s.config.Drives.ListUnmappedFences()
	}
	store, host, err := s.findHost(request.Store)
	if errors.Is(err, identity.ErrUndecided) {
		_, statErr := s.config.FS.Stat(filepath.Join(s.config.Directory, request.Store))
		survey.IsAbsent = errors.Is(statErr, os.ErrNotExist)
	} else if err != nil {
		survey.Failure = err.Error()
	}
	if host == nil {
		return survey, nil
	}
	if request.Store == backup.ControlStore {
		if survey.ReservedIncarnation, err = s.readReservedIncarnation(); err != nil {
			return nil, err
		}
	}
	survey.StoreId = host.StoreID()
	for _, status := range host.ListReplicas() {
		survivor := &recoverypb.Survivor{GroupDescriptor: status.Descriptor, IsAbandoned: status.IsAbandoned, LastIndex: status.LastIndex, LastTerm: status.LastTerm}
		survivor.IsLeader = status.IsLeader
		survivor.UnarchivedSinceMs = store.Backup.FindUnarchivedSinceMs(status.Descriptor.GroupId)
		survivor.LacksDigest = !host.HasChangeDigest(status.Descriptor.GroupId)
		if leadership := host.GetLeadership(status.Descriptor.GroupId); leadership != nil && status.IsLeader {
			survivor.LeadershipId = leadership.ID
		}
		if view, position, digest, err := openSurvivor(host, status.Descriptor.GroupId); err == nil {
			view.Close()
			survivor.Position = position
			survivor.Digest = digest
		}
		if request.Store == backup.ControlStore { // Its position advances with every time record.
			survivor.LastChange = store.Backup.FindLastChange(status.Descriptor.GroupId)
		}
		survey.Replicas = append(survey.Replicas, survivor)
	}
	return survey, nil
}
