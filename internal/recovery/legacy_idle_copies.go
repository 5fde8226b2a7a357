package recovery

import (
	"maps"

	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
)

// listRecoveredIdleLeaderships returns, for undelete, the leaderships that a recovery has discarded because no row had changed
// since their fork. It repeats that decision for each incarnation that a later one follows.
func (h *history) listRecoveredIdleLeaderships() leadershipTable {
	if h.bases[0].ReplayFromMs == 0 {
		return nil
	}
	tables := map[uint64]leadershipTable{}
	var lastIncarnation uint64
	for key, r := range h.leaderships {
		incarnation := getIncarnation(r.First)
		if tables[incarnation] == nil {
			tables[incarnation] = leadershipTable{}
		}
		tables[incarnation][key] = r
		lastIncarnation = max(lastIncarnation, incarnation)
	}
	delete(tables, lastIncarnation)
	idle := leadershipTable{}
	for incarnation, table := range tables {
		recovered := &history{
			historyRequest: historyRequest{bases: []*recoverypb.Base{{Span: &backuppb.KeySpan{}, ForkVersion: h.forkVersion}}},
			legacyState:    legacyState{leaderships: table, lastChangeMs: h.lastChangeMsByIncarnation[incarnation]},
		}
		maps.Copy(idle, recovered.selectIdleLeaderships(recovered.orderLeaderships(table)))
	}
	return idle
}

// selectIdleLeaderships returns those from findIdleForkStartMs on that have keys of a fork. In a range without one,
// a leader of that time may be the only one that has logged the changes of its crashed predecessor.
func (h *history) selectIdleLeaderships(v forkResolution) leadershipTable {
	idle, idleStartMs := leadershipTable{}, h.findIdleForkStartMs(v)
	for key, r := range h.leaderships {
		for _, t := range v.truncations {
			if idleStartMs != 0 && r.minStartMs >= idleStartMs && r.Span.Overlaps(t.discarded.Span) {
				idle[key] = r
			}
		}
	}
	return idle
}

// judgeForksWithout discards the links of the leaderships in idle, and compares the others. Those in idle have deleted no row,
// so the result lacks no deletion, whichever history the recovery has kept.
func (h *history) judgeForksWithout(idle leadershipTable) forkResolution {
	active := maps.Clone(h.leaderships)
	maps.DeleteFunc(active, func(key leadershipKey, _ *leadershipRecord) bool { return idle[key] != nil })
	v := h.orderLeaderships(active)
	h.dropUnneededTruncations(v)
	v.idleIDs = map[uint64]bool{}
	for _, r := range idle {
		v.addTruncation(r, r)
		v.idleIDs[r.Id] = true
	}
	return v
}
