package outage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/test/harness"
)

const (
	convergenceTarget = 210 * time.Second
	maxReadsPerByte   = 2.1
)

func (s *scenario) endOutage(ctx context.Context) (err error) {
	if s.ending == endingReplace {
		for _, member := range s.ListSiteNodes(absentSite) {
			for _, directory := range append(member.Drives, member.IndexDirectory) {
				err = errors.Join(err, os.RemoveAll(directory))
			}
		}
		err = errors.Join(err, s.startNewNodes(s.replacementNodes))
	} else {
		for _, member := range s.ListSiteNodes(absentSite) {
			err = errors.Join(err, s.StartNode(member.Name))
		}
	}
	if err != nil {
		return err
	}
	startTime := time.Now()
	return s.runDays(ctx, s.listLiveNodes(), s.putRate, func() error {
		if s.ending == endingReplace {
			if err := s.rebuildSite(ctx); err != nil {
				return err
			}
		}
		_, err := s.waitForStatus(ctx, func(status adminapi.Status) bool { return status.Converged })
		duration := time.Since(startTime)
		if err != nil {
			return fmt.Errorf("no convergence after %.0f s (target %.0f s): %w", duration.Seconds(), convergenceTarget.Seconds(), err)
		}
		s.reportTarget(duration <= convergenceTarget, "convergence took %.0f s (target %.0f s)", duration.Seconds(), convergenceTarget.Seconds())
		return nil
	})
}

// rebuildSite declares the old nodes lost once the new ones are ready, and measures the repair.
func (s *scenario) rebuildSite(ctx context.Context) error {
	for _, member := range s.replacementNodes {
		if _, err := s.waitUntil(ctx, func() error { return s.CheckReady(ctx, member.Name) }); err != nil {
			return err
		}
	}
	liveNodes := s.listLiveNodes()
	growth, duration, err := harness.MeasureMetrics(ctx, append(s.ListSiteNodes(absentSite)[s.NodesPerSite:], liveNodes...), func() error {
		if _, err := adminapi.DeclareLost.Call(ctx, s.admin, adminapi.SiteLostRequest{Site: absentSite}); err != nil {
			return err
		}
		_, err := s.waitForStatus(ctx, func(status adminapi.Status) bool {
			return status.Control.Reachable && status.Repair.BacklogBytes == 0 && !hasFinding(status, "SLOTS_UNASSIGNED")
		})
		return err
	})
	if err != nil {
		return err
	}
	var readBytes float64
	for class := drive.ClassRepairCritical; class <= drive.ClassRepair; class++ {
		readBytes += growth[fmt.Sprintf(`tristore_drive_bytes_total{class=%q,direction="read"}`, class)]
	}
	writtenBytes := growth["tristore_repair_written_bytes_total"]
	rate := readBytes / 1e6 / duration.Seconds() / float64(len(liveNodes))
	s.reportTarget(rate >= s.minRebuildMBPerS, "the rebuild of %.0f MB took %.0f s, and read %.1f MB/s per live machine (target %.0f)", writtenBytes/1e6, duration.Seconds(), rate, s.minRebuildMBPerS)
	s.reportTarget(readBytes <= maxReadsPerByte*writtenBytes, "it read %.2f bytes per byte (target %.1f)", readBytes/writtenBytes, maxReadsPerByte)
	return nil
}
