package expiry

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/lifecycle"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/rangejob"
	"github.com/tristore/tristore/internal/timing"
)

const (
	versionPageSize = 8192
	// A pass expires at most 1,000 versions per second, a quarter of what one range is expected to commit.
	expiryBatchSize = 128
	expiryInterval  = time.Millisecond
)

// ruleScan applies the rules of bucket to the keys in span at the time now. Its reads may be out of date when it acts:
// the range refuses an expiry unless the rules and the version are still those that the scan examined.
type ruleScan struct {
	*ruleScheduler
	bucket        *clusterpb.Bucket
	configuration *indexpb.BucketConfiguration
	span          indexkey.Span
	now           time.Time
	// clockHistory is that of the start of the scan.
	clockHistory *clusterpb.ClockHistory
	// hasRefusedMarker is set once a full index has refused a delete marker. The scan continues, because its other actions free space.
	hasRefusedMarker atomic.Bool
}

// expiration is one action of a rule, on a version or on an upload.
type expiration struct {
	rule     *clusterpb.LifecycleRule
	expiry   *indexpb.Expiry
	key      string
	version  *indexpb.Object
	uploadID []byte
}

func (s *ruleScan) applyRules(ctx context.Context) error {
	if err := confirmDeletionsAllowed(ctx, s.Runner); err != nil {
		return err
	}
	s.clockHistory = s.Source.Map().Header.ClockHistory
	rules := lifecycle.Rules(s.bucket.LifecycleRules)
	currentPrefixes := rules.ListPrefixes(lifecycle.ExpiresCurrent)
	for _, prefix := range currentPrefixes {
		if err := s.scanVersions(ctx, prefix, false); err != nil {
			return err
		}
	}
	for _, prefix := range rules.ListPrefixes(lifecycle.ExpiresHistory) {
		if slices.ContainsFunc(currentPrefixes, func(scanned string) bool { return strings.HasPrefix(prefix, scanned) }) {
			continue
		}
		if err := s.scanVersions(ctx, prefix, true); err != nil {
			return err
		}
	}
	for _, prefix := range rules.ListPrefixes(lifecycle.ExpiresUploads) {
		if err := s.scanUploads(ctx, prefix); err != nil {
			return err
		}
	}
	if s.hasRefusedMarker.Load() {
		return fmt.Errorf("add delete markers: %w", index.ErrFull)
	}
	return nil
}

func (s *ruleScan) scanVersions(ctx context.Context, prefix string, needsHistory bool) error {
	scan := index.VersionScan{Prefix: indexkey.Encode(s.bucket.Id, prefix), Limit: versionPageSize, NeedsHistory: needsHistory, IncludesTags: true}
	span := s.span.Intersect(indexkey.PrefixSpan(scan.Prefix))
	evaluator := lifecycle.Evaluator{Rules: s.bucket.LifecycleRules, Now: s.now, ClockHistory: s.clockHistory}
	for cursor := (index.VersionCursor{Key: span.Start}); span.Contains(cursor.Key); {
		if err := s.checkMap(); err != nil {
			return err
		}
		start := time.Now()
		page, err := maintenance.CallWithTimeout(ctx, func(ctx context.Context) (page []*indexpb.ListedVersion, err error) {
			page, cursor, err = s.Index.ScanVersions(ctx, scan, cursor)
			return page, err
		})
		if err != nil {
			return fmt.Errorf("list the versions with prefix %q: %w", prefix, err)
		}
		s.examinedVersions.Add(float64(len(page)))
		if err := s.commitExpirations(ctx, selectExpirations(&evaluator, page)); err != nil {
			return err
		}
		rangejob.Pace(ctx, start, len(page))
	}
	return nil
}

func selectExpirations(evaluator *lifecycle.Evaluator, page []*indexpb.ListedVersion) []expiration {
	var expirations []expiration
	for i, listed := range page {
		rule, expiry := evaluator.EvaluateNext(listed)
		hasOlderVersion := i+1 < len(page) && !page[i+1].IsLatest
		if rule != nil && (expiry.Action != indexpb.Expiry_DELETE_MARKER || !hasOlderVersion) {
			expirations = append(expirations, expiration{rule: rule, expiry: expiry, key: listed.Key, version: listed.Object})
		}
	}
	return expirations
}

func (s *ruleScan) scanUploads(ctx context.Context, prefix string) error {
	evaluator := lifecycle.Evaluator{Rules: s.bucket.LifecycleRules, Now: s.now, ClockHistory: s.clockHistory}
	return visitUploads(ctx, s.Index, indexkey.Encode(s.bucket.Id, prefix), s.span, func(page []*indexpb.ListedUpload) error {
		var expirations []expiration
		for _, listed := range page {
			if rule, expiry := evaluator.EvaluateUpload(listed); rule != nil {
				expirations = append(expirations, expiration{rule: rule, expiry: expiry, key: listed.Key, uploadID: listed.Upload.UploadId})
			}
		}
		return s.commitExpirations(ctx, expirations)
	})
}

// checkMap returns an error if the node's map shows that the scan should stop.
func (s *ruleScan) checkMap() error {
	clusterMap := s.Source.Map()
	if clusterMap.AreDeletionsSuspended() {
		return cluster.ErrDeletionsSuspended
	}
	if clusterMap.Buckets[s.bucket.Id].GetConfigurationVersion() != s.bucket.ConfigurationVersion {
		return index.ErrStaleConfiguration
	}
	if !clusterMap.Header.ClockHistory.HasSameSteps(s.clockHistory) {
		return errors.New("the cluster time has stepped during the scan")
	}
	return nil
}

func (s *ruleScan) commitExpirations(ctx context.Context, expirations []expiration) error {
	for batch := range slices.Chunk(expirations, expiryBatchSize) {
		start := time.Now()
		if err := confirmDeletionsAllowed(ctx, s.Runner); err != nil {
			return err
		}
		if err := s.checkMap(); err != nil {
			return err
		}
		var mutations errgroup.Group
		for _, expired := range batch {
			mutations.Go(func() error { return s.commitExpiration(ctx, expired) })
		}
		if err := mutations.Wait(); err != nil {
			return err
		}
		timing.Sleep(ctx, time.Duration(len(batch))*expiryInterval-time.Since(start))
	}
	return nil
}

func (s *ruleScan) commitExpiration(ctx context.Context, expired expiration) error {
	released, err := maintenance.CallWithTimeout(ctx, func(ctx context.Context) (index.Released, error) { return s.mutateIndex(ctx, expired) })
	switch {
	case errors.Is(err, index.ErrConditionFailed), errors.Is(err, index.ErrNotFound), errors.Is(err, index.ErrNoSuchUpload), errors.Is(err, index.ErrLocked):
		return nil // A client changed the key after the scan read it.
	case errors.Is(err, index.ErrFull):
		s.hasRefusedMarker.Store(true)
		return nil
	case errors.Is(err, index.ErrOutcomeUnknown):
		s.logExpiration(expired, "unknown")
	case err == nil:
		s.Table.ReportGarbage(released)
		s.expirations.Inc()
		s.logExpiration(expired, "deleted")
		return nil
	}
	return fmt.Errorf("expire key %q: %w", expired.key, err)
}

func (s *ruleScan) mutateIndex(ctx context.Context, expired expiration) (index.Released, error) {
	key := index.Key{BucketID: s.bucket.Id, Name: expired.key}
	epoch := s.Source.Map().Header.Epoch
	expiry := expired.expiry
	expiry.ConfigurationVersion = s.configuration.Version
	expiry.LifecycleRulesDigest = s.configuration.LifecycleRulesDigest
	if expiry.Action == indexpb.Expiry_UPLOAD {
		return s.Index.ExpireUpload(ctx, key, epoch, expiry, expired.uploadID)
	}
	var marker *indexpb.Object
	if expiry.Action == indexpb.Expiry_CURRENT_VERSION {
		marker = &indexpb.Object{VersionId: rand.Uint64(), ModifiedMs: s.Clock.Now().UnixMilli()}
	}
	return s.Index.ExpireVersion(ctx, key, epoch, expiry, expired.version, marker)
}

func (s *ruleScan) logExpiration(expired expiration, outcome string) {
	attributes := []any{"bucket", s.bucket.Name, "key", expired.key, "rule", expired.rule.Id, "action", strings.ToLower(expired.expiry.Action.String())}
	if expired.version != nil {
		attributes = append(attributes, "version_id", expired.version.FormatVersionID())
	} else {
		attributes = append(attributes, "upload_id", hex.EncodeToString(expired.uploadID))
	}
	s.Logger.Info("lifecycle deletion", append(attributes, "outcome", outcome)...)
}
