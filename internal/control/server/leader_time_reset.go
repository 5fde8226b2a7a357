package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/control/controlpb"
	"github.com/tristore/tristore/internal/release"
)

// resetTime sets the cluster time to that of the sites' wall clocks. It is the only step back.
//
// One change of the header records the step, so that no period ends early, and starts a time epoch, so that no leader
// returns to the earlier record or to the time of a node that has missed the reset. The time follows after that commit.
func (l *leader) resetTime(ctx context.Context, request *controlpb.ResetTimeRequest) (*controlpb.ResetTimeResponse, error) {
	source := l.timeSource
	source.resetToken <- struct{}{}
	defer func() { <-source.resetToken }()
	for {
		m := l.getMap()
		if request.RequesterKeyId != "" && !m.IsKeyActive(request.RequesterKeyId) {
			return nil, fmt.Errorf("%w: access key %s was revoked", control.ErrForbidden, request.RequesterKeyId)
		}
		header, response, err := source.planReset(m)
		if err != nil {
			return nil, err
		}
		change := &clusterpb.MapUpdate{Header: header, RequesterKeyId: request.RequesterKeyId}
		result, err := l.propose(ctx, &controlpb.Command{Operation: &controlpb.Command_ChangeMap{ChangeMap: change}})
		if err == nil {
			err = control.ConvertResult(result)
		}
		if errors.Is(err, control.ErrMapConflict) {
			continue
		}
		if err != nil {
			return nil, err
		}
		source.mutex.Lock()
		source.followReset(header)
		source.mutex.Unlock()
		l.logger.Warn("reset the cluster time", "previous_time", time.UnixMilli(response.PreviousTimeMs), "new_time", time.UnixMilli(response.TimeMs))
		return response, nil
	}
}

// readTime returns the cluster time, or fails while the leader does not know it.
func (l *leader) readTime(context.Context, *controlpb.StatusRequest) (*controlpb.TimeRecord, error) {
	record, measuredMs := l.timeSource.buildTimeRecord(l.getMap())
	record.MeasuredMs = measuredMs
	if record.TimeMs == 0 || record.MeasuredMs == 0 {
		return nil, errors.New("the control leader does not know the cluster time")
	}
	return record, nil
}

// planReset returns the header of m after a reset, and the times before and after it.
func (s *timeSource) planReset(m *cluster.Map) (*clusterpb.Header, *controlpb.ResetTimeResponse, error) {
	timeNs := s.readWallTimeNs(m)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	currentNs := s.ReadNs()
	if timeNs == 0 || currentNs == 0 {
		return nil, nil, errors.New("the control leader has yet to receive the wall clocks of two sites that agree")
	}
	response := &controlpb.ResetTimeResponse{PreviousTimeMs: time.Duration(currentNs).Milliseconds(), TimeMs: time.Duration(timeNs).Milliseconds()}
	header := m.Header.CloneVT()
	elapsedMs, _ := s.steps.compareTime(header.ClockHistory, currentNs)
	header.ClockHistory = &clusterpb.ClockHistory{ElapsedMs: elapsedMs, Steps: header.ClockHistory.GetSteps()}
	header.ClockHistory.AddStep(response.TimeMs)
	s.recordMeasuredTime(m, header.ClockHistory, timeNs)
	if m.Supports(release.TimeRecords) {
		header.TimeEpoch = m.Version + 1 // A counter could repeat after a metadata recovery.
	}
	return header, response, nil
}

// followReset sets the time to the one that the clock history of header implies. The caller holds resetToken and the mutex.
func (s *timeSource) followReset(header *clusterpb.Header) {
	elapsedMs, _ := s.steps.compareTime(header.ClockHistory, s.ReadNs())
	timeNs := int64(cluster.Duration(elapsedMs + header.ClockHistory.GetOffsetMs()))
	s.SetTime(timeNs, header.TimeEpoch)
	s.recordedNs, s.recordedAt = timeNs, time.Now()
}

// readWallTimeNs returns the time for which the wall clocks vote with all their steps, or zero unless two sites agree on it.
func (s *timeSource) readWallTimeNs(m *cluster.Map) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wallClocks := s.listSiteClocks(m, clockSample.extrapolateNs)
	timeNs, agreeingCount := chooseClusterTime(wallClocks, 0), 0
	for _, clocks := range wallClocks {
		if control.AreClocksClose(findMedian(clocks), timeNs) {
			agreeingCount++
		}
	}
	if agreeingCount < cluster.SiteCount-1 {
		return 0
	}
	return timeNs
}
