package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/control"
)

// resetTime takes the client's clock as evidence that the nodes' clocks are right. A reset to clocks that are behind would revive expired URLs.
func (s *Service) resetTime(ctx context.Context, request adminapi.ResetTimeRequest) (adminapi.TimeReset, error) {
	if err := requireCertificate(ctx, true, "resetting the cluster time"); err != nil {
		return adminapi.TimeReset{}, err
	}
	status, err := s.Control.GetStatus(ctx)
	if err != nil {
		return adminapi.TimeReset{}, err
	}
	wallTime := time.UnixMilli(status.WallTimeMs).UTC()
	switch {
	case status.WallTimeMs == 0:
		return adminapi.TimeReset{}, fmt.Errorf("%w: the clocks of no two sites agree within %v; synchronize them first", errRefused, control.MaxClockDifference)
	case !request.Force && wallTime.Sub(request.ClientTime).Abs() > control.MaxClockDifference:
		return adminapi.TimeReset{}, fmt.Errorf("%w: the nodes' clocks show %s, and the client's clock %s; synchronize them, or use --force if the nodes are right",
			errRefused, wallTime.Format(time.RFC3339), request.ClientTime.UTC().Format(time.RFC3339))
	}
	response, err := s.Control.ResetTime(ctx, getRequester(ctx).AccessKeyID)
	if err != nil {
		return adminapi.TimeReset{}, err
	}
	return adminapi.TimeReset{PreviousTime: time.UnixMilli(response.PreviousTimeMs).UTC(), Time: time.UnixMilli(response.TimeMs).UTC()}, nil
}
