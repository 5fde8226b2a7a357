package starved

import (
	"context"
	"errors"
	"log"
	"sync"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
)

// runOutage stops the third site at outageStart, deletes the failed drives, and resumes the site after outageDuration.
// It holds mutex while the site is stopped.
func (s *scenario) runOutage(ctx context.Context, mutex sync.Locker) error {
	if !timing.Sleep(ctx, s.outageStart) {
		return nil
	}
	mutex.Lock()
	defer mutex.Unlock()
	endTime := time.Now().Add(s.outageDuration)
	nodes := s.ListSiteNodes(s.Config.SiteNames()[stoppedSite])
	err := s.SignalNodes(nodes, syscall.SIGSTOP)
	if err == nil {
		_, err = s.DeleteDrives(s.failedDriveCount, stoppedSite, s.seed)
	}
	if err == nil {
		timing.Sleep(ctx, time.Until(endTime))
	}
	return errors.Join(err, s.SignalNodes(nodes, syscall.SIGCONT))
}

func (s *scenario) logOutagePeriods(measured *result.Result) {
	for _, period := range harness.ListFaultPeriods(int(s.outageStart/time.Second), int(s.outageDuration/time.Second), int(s.duration/time.Second)) {
		log.Print(harness.FormatPeriod(measured.Timeline, period))
	}
}
