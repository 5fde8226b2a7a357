package outage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/devcluster"
)

// Every second marker is deleted. They are too small to make their extents due for compaction.
const markerCount, markerSize = 8, 2000

func (s *scenario) putMarkers(prefix string) error {
	client, err := s.NewS3Client(s.listLiveNodes()[:1])
	if err != nil {
		return err
	}
	defer client.Close()
	for index := range markerCount {
		err = errors.Join(err, client.Put(fmt.Sprint(prefix, index), uint64(index), markerSize).Err)
	}
	return err
}

// deleteMarkers returns the shard files that hold the deleted markers in the live sites.
func (s *scenario) deleteMarkers(ctx context.Context, prefix string) (paths []string, err error) {
	client, err := s.NewS3Client(s.listLiveNodes())
	if err != nil {
		return nil, err
	}
	defer client.Close()
	for index := 0; index < markerCount; index += 2 {
		key := fmt.Sprint(prefix, index)
		location, err := adminapi.LocateObject.Call(ctx, s.admin, adminapi.ObjectRequest{Bucket: devcluster.Bucket, Key: key})
		if err := errors.Join(err, client.Delete(key).Err); err != nil {
			return nil, err
		}
		for _, extent := range location.Extents {
			for _, shard := range extent.Shards {
				if shard.Site != absentSite {
					paths = append(paths, shard.Path)
				}
			}
		}
	}
	return paths, nil
}

func isAnyFilePresent(paths []string) bool {
	return slices.ContainsFunc(paths, func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	})
}

func (s *scenario) checkErasure(ctx context.Context) error {
	return s.runDays(ctx, s.listLiveNodes(), s.putRate, func() error {
		putErr := s.putMarkers("during/")
		_, beforeErr := s.deleteMarkers(ctx, "before/")
		deletionTime := time.Now()
		paths, duringErr := s.deleteMarkers(ctx, "during/")
		if err := errors.Join(putErr, beforeErr, duringErr); err != nil {
			return err
		}
		if !isAnyFilePresent(paths) {
			return fmt.Errorf("none of the shard files %v exists", paths)
		}
		_, err := s.waitUntil(ctx, func() error {
			if isAnyFilePresent(paths) {
				return errors.New("a shard file remains")
			}
			return nil
		})
		duration := time.Since(deletionTime)
		s.reportTarget(err == nil && duration <= erasurePeriod, "deleted objects of the outage stayed in the live sites for %.0f s (target %.0f s)", duration.Seconds(), erasurePeriod.Seconds())
		_, err = s.waitUntil(ctx, func() error {
			erasure, err := adminapi.GetErasure.Call(ctx, s.admin, adminapi.Empty{})
			if !strings.Contains(fmt.Sprint(erasure.Remaining), "once site "+absentSite) {
				return errors.Join(err, errors.New("no extent waits for the site"))
			}
			return nil
		})
		s.reportTarget(err == nil, "erase status names the extents that wait for the site")
		return nil
	})
}
