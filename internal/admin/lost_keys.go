package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
)

// lostKeys maps the ID of a cluster key to that of its master key, which a recovery has given up and no node holds.
type lostKeys map[encryption.KeyID]uint64

func (s *Service) findLostKeys(ctx context.Context) lostKeys {
	ring := s.Control.Map().KeyRing.GetKeys()
	if !slices.ContainsFunc(ring, (*clusterpb.ClusterKey).GetIsLost) {
		return nil
	}
	found := lostKeys{}
	for _, lost := range s.takeSnapshot(ctx).ListLostMasterKeys() {
		for _, key := range ring {
			if key.IsLost && lost.HolderName == "" && lost.ID == encryption.KeyID(key.MasterKeyId).String() {
				found[encryption.KeyID(key.Id)] = key.MasterKeyId
			}
		}
	}
	return found
}

// findInEnvelope returns the ID of the lost master key that envelope needs, or zero.
func (l lostKeys) findInEnvelope(envelope []byte) uint64 {
	clusterKeyID, _ := encryption.ParseEnvelopeKeyID(envelope) // Clear text has no envelope, and no key has the ID zero.
	return l[clusterKeyID]
}

func (l lostKeys) findInObject(object *indexpb.Object) uint64 {
	masterKeyID := l.findInEnvelope(object.Envelope)
	for _, part := range object.Parts {
		masterKeyID = cmp.Or(masterKeyID, l.findInEnvelope(part.Envelope))
	}
	return masterKeyID
}

func describeLostKey(masterKeyID uint64) string {
	return "it is encrypted under master key " + encryption.KeyID(masterKeyID).String() + ", which no node holds"
}

// lostKeyScan adds the versions and uploads that need a lost key to a report.
type lostKeyScan struct {
	*Service
	keys     lostKeys
	report   *adminapi.DamageReport
	hasFault bool
}

// addObjectsOfLostKeys also records whether it found any, which decides whether health reports the keys.
func (s *Service) addObjectsOfLostKeys(ctx context.Context, report *adminapi.DamageReport) error {
	scan := lostKeyScan{Service: s, keys: s.findLostKeys(ctx), report: report}
	if len(scan.keys) == 0 {
		return nil
	}
	m := s.Control.Map()
	if !m.Supports(release.LostKeyScans) {
		report.Truncated = true
		return nil
	}
	for _, bucketID := range slices.Sorted(maps.Keys(m.Buckets)) {
		if m.Buckets[bucketID].State == clusterpb.Bucket_DELETED {
			continue
		}
		err := scan.scanUploads(ctx, bucketID)
		if err == nil {
			err = scan.scanVersions(ctx, bucketID)
		}
		if err != nil && !errors.Is(err, index.ErrBucketDeleted) {
			return err
		}
	}
	var unusedIDs []uint64
	if !scan.hasFault && !report.Truncated && !m.Header.HasUnreconciledBuckets {
		unusedIDs = slices.Compact(slices.Sorted(maps.Values(scan.keys)))
	}
	if !m.Nodes[s.Transport.NodeID()].GetRoles().GetControl() { // Only a control node may change the header.
		return nil
	}
	return s.Control.ModifyHeader(ctx, func(header *clusterpb.Header) {
		if header.RecoveryIncarnation == m.Header.RecoveryIncarnation {
			header.UnusedLostKeyIds = unusedIDs
		}
	})
}

// addFault ignores a masterKeyID of zero.
func (s *lostKeyScan) addFault(bucketID, masterKeyID uint64, fault adminapi.ObjectFault) {
	if masterKeyID != 0 {
		fault.Bucket, fault.Reason = s.Control.Map().GetBucketName(bucketID), describeLostKey(masterKeyID)
		s.report.Objects, s.hasFault = append(s.report.Objects, fault), true
	}
}

// checkLimit reports whether the scan may read another page, and marks the report otherwise.
func (s *lostKeyScan) checkLimit() bool {
	hasSpace := len(s.report.Objects) < maxDamagedObjects
	s.report.Truncated = s.report.Truncated || !hasSpace
	return hasSpace
}

func (s *lostKeyScan) scanVersions(ctx context.Context, bucketID uint64) error {
	scan := index.VersionScan{Prefix: indexkey.Encode(bucketID, ""), Limit: scanPageSize, IncludesEnvelopes: true}
	for cursor := (index.VersionCursor{Key: scan.Prefix}); bytes.HasPrefix(cursor.Key, scan.Prefix) && s.checkLimit(); {
		versions, err := callWithTimeout(ctx, func(ctx context.Context) (versions []*indexpb.ListedVersion, err error) {
			versions, cursor, err = s.Index.ScanVersions(ctx, scan, cursor)
			return versions, err
		})
		if err != nil {
			return err
		}
		for _, listed := range versions {
			s.addFault(bucketID, s.keys.findInObject(listed.Object), adminapi.ObjectFault{Key: listed.Key, VersionID: s.formatFaultVersionID(bucketID, listed)})
		}
	}
	return nil
}

// scanUploads precedes scanVersions, which therefore finds an upload that is completed meanwhile.
func (s *lostKeyScan) scanUploads(ctx context.Context, bucketID uint64) error {
	prefix := indexkey.Encode(bucketID, "")
	for cursor := (index.UploadCursor{Key: prefix}); bytes.HasPrefix(cursor.Key, prefix) && s.checkLimit(); {
		uploads, err := callWithTimeout(ctx, func(ctx context.Context) (uploads []*indexpb.ListedUpload, err error) {
			uploads, cursor, err = s.Index.ScanUploads(ctx, prefix, scanPageSize, cursor)
			return uploads, err
		})
		if err != nil {
			return err
		}
		for _, listed := range uploads {
			upload, parts, err := s.readUpload(ctx, index.Key{BucketID: bucketID, Name: listed.Key}, listed.Upload.UploadId)
			if errors.Is(err, index.ErrNoSuchUpload) {
				continue
			} else if err != nil {
				return err
			}
			masterKeyID := s.keys.findInEnvelope(upload.Envelope)
			for _, part := range parts {
				masterKeyID = cmp.Or(masterKeyID, s.keys.findInEnvelope(part.Envelope))
			}
			s.addFault(bucketID, masterKeyID, adminapi.ObjectFault{Key: listed.Key, UploadID: hex.EncodeToString(listed.Upload.UploadId)})
		}
	}
	return nil
}
