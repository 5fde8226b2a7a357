package recovery

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/timing"
)

// holdRenewalInterval lets several renewals fail within one lease.
const holdRenewalInterval = cluster.QuarantineHoldLease / 8

// holdQuarantines keeps the data and the recovery extents that were quarantined from since on, until endHold is called. It fails
// unless since is still within the quarantine period once control has the hold, so no collector has decided to delete one of them.
func (c *Client) holdQuarantines(ctx context.Context, since time.Time) (endHold func(), err error) {
	if err := c.checkUndeleteTime(ctx, since); err != nil || !c.control.Map().Supports(release.QuarantineHolds) {
		return func() {}, err
	}
	holdID := rand.Uint64()
	renewalContext, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	endHold = func() {
		cancel()
		renewals.Wait()
		_ = c.replaceHold(context.WithoutCancel(ctx), holdID, time.Time{}) // Otherwise its lease ends it.
	}
	if err = c.replaceHold(ctx, holdID, since); err != nil {
		err = fmt.Errorf("hold the quarantine: %w", err)
	} else {
		err = c.checkUndeleteTime(ctx, since)
	}
	if err != nil {
		endHold()
		return nil, err
	}
	renewals.Go(func() {
		for timing.Sleep(renewalContext, holdRenewalInterval) {
			if err := c.replaceHold(renewalContext, holdID, since); err != nil && renewalContext.Err() == nil {
				c.reportProgress("the hold of the quarantine was not renewed, and ends %v after its last renewal: %v", cluster.QuarantineHoldLease, err)
			}
		}
	})
	return endHold, nil
}

// replaceHold renews the hold with holdID, or removes it if since is zero. It also removes the expired holds of other commands.
func (c *Client) replaceHold(ctx context.Context, holdID uint64, since time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	now, err := c.control.WaitForTime(ctx)
	if err != nil {
		return err
	}
	return c.control.ModifyHeader(ctx, func(header *clusterpb.Header) {
		header.QuarantineHolds = slices.DeleteFunc(header.QuarantineHolds, func(hold *clusterpb.QuarantineHold) bool {
			return hold.Id == holdID || cluster.IsHoldExpired(hold, now, header.ClockHistory)
		})
		if !since.IsZero() {
			header.QuarantineHolds = append(header.QuarantineHolds, &clusterpb.QuarantineHold{Id: holdID, SinceMs: since.UnixMilli(), RenewedMs: now.UnixMilli()})
		}
	})
}

func (c *Client) checkUndeleteTime(ctx context.Context, since time.Time) error {
	now, err := c.control.WaitForTime(ctx)
	if err != nil {
		return err
	}
	earliest := now.Add(-cluster.Duration(c.control.Map().Settings().QuarantinePeriodMs))
	if since.Before(earliest) || since.After(now) {
		return fmt.Errorf("the time is %s, expected one within quarantine_period: from %s to %s",
			since.UTC().Format(time.RFC3339), earliest.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}
