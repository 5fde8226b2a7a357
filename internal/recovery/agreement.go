package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tristore/tristore/internal/control/state"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

// maxWitnesses lets two survivors outvote a third.
const maxWitnesses = 2

// ErrSingleSurvivor reports entries that only one replica has. A recovery neither drops nor trusts them by default.
var ErrSingleSurvivor = rpc.NewError(710, "one surviving replica has entries that neither the log nor another replica confirms; "+
	"repeat the recovery with --trust-single-survivor to copy its rows unchecked, or empty its index directory to lose those entries")

func listSourceNodeIDs(base *recoverypb.Base) []uint32 {
	return append([]uint32{base.SurvivorNodeId}, base.WitnessNodeIds...)
}

func isSingleSurvivor(base *recoverypb.Base) bool {
	return base.Checkpoint == nil && len(base.WitnessNodeIds) == 0
}

// replaceSingleSurvivor returns the bases among candidates from which the log may reach the state of survivor.
func replaceSingleSurvivor(survivor *recoverypb.Base, candidates []*recoverypb.Base) ([]*recoverypb.Base, error) {
	bases, err := assignBases([]*backuppb.KeySpan{survivor.Span}, slices.DeleteFunc(slices.Clone(candidates), isSingleSurvivor))
	if err != nil {
		return nil, errors.Join(err, ErrSingleSurvivor)
	}
	for _, base := range bases {
		base.RequiredPosition, base.CellId = cmp.Or(survivor.LastChange, survivor.Position), survivor.CellId
	}
	return bases, nil
}

// checkRequiredPositions fails unless the log has every entry of the survivors that bases replace.
func (h *history) checkRequiredPositions() error {
	for _, base := range h.bases {
		for _, keys := range h.listGroupSpans(base) {
			if complete, _ := h.followLinks(base, keys); base.RequiredPosition.IsAfter(complete.position) {
				if len(h.forks.listTruncations(keys, base.RequiredPosition)) > 0 {
					return fmt.Errorf("the keys %s: %w", FormatSpan(keys), ErrForkedSurvivor)
				}
				return fmt.Errorf("the keys %s: %w", FormatSpan(keys), ErrSingleSurvivor)
			}
		}
	}
	return nil
}

// readAgreedPage returns a page that two sources of base have, or that of its only source.
func (r *baseReader) readAgreedPage(ctx context.Context, base *recoverypb.Base, request *recoverypb.SurvivorRequest) (*recoverypb.SurvivorPage, error) {
	var earlier []*recoverypb.SurvivorPage
	var failures []error
	for _, nodeID := range listSourceNodeIDs(base) {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := readSurvivorMethod.Call(callContext, r.transport, nodeID, rpc.LaneRepair, request)
		cancel()
		if isSingleSurvivor(base) {
			return page, err
		}
		var decrypted *recoverypb.SurvivorPage
		if err == nil {
			decrypted, err = r.decryptPage(page)
		}
		switch {
		case err != nil:
			failures = append(failures, err)
		case slices.ContainsFunc(earlier, decrypted.EqualVT):
			return page, nil
		default:
			earlier = append(earlier, decrypted)
		}
	}
	if len(failures) > 0 {
		return nil, errors.Join(failures...)
	}
	return nil, fmt.Errorf("no two surviving replicas of the keys %s have the same rows; move the index directory of one away, and repeat the recovery", FormatSpan(base.Span))
}

// decryptPage makes pages comparable, which have random nonces. A row that it cannot decrypt has no value.
func (r *baseReader) decryptPage(page *recoverypb.SurvivorPage) (*recoverypb.SurvivorPage, error) {
	if r.schema.Store != backup.ControlStore {
		return page, nil
	}
	decrypted := &recoverypb.SurvivorPage{NextKey: page.NextKey}
	return decrypted, backup.VisitChanges(page.Rows, func(row replication.Change) error {
		value, err := r.cipher.DecryptRow(row.Key, row.Value)
		if err != nil || r.cipher == nil && state.IsSecretRow(row.Key) {
			value = nil
		}
		decrypted.Rows = backup.AppendChange(decrypted.Rows, replication.Change{Kind: row.Kind, Key: row.Key, Value: value})
		return nil
	})
}
