package recovery

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/recovery/recoverypb"
)

// LatestHistoryMs is the Client.HistoryMs that selects the history that was served last.
const LatestHistoryMs = math.MaxInt64

// ForkError reports keys for which the log has several histories, of which none is selected.
type ForkError struct {
	Store string
	Heads []*recoverypb.Head
}

// History is the heads of different keys that were served together.
type History struct {
	// SelectorMs is the Client.HistoryMs that selects it.
	SelectorMs int64
	// Heads are in the order of their starts.
	Heads []*recoverypb.Head
}

// ListHistories returns the histories in the order in which they were last served.
func (e *ForkError) ListHistories() (histories []History) {
	for _, head := range slices.SortedStableFunc(slices.Values(e.Heads), func(a, b *recoverypb.Head) int { return cmp.Compare(a.StartMs, b.StartMs) }) {
		hasKeys := func(other *recoverypb.Head) bool { return other.Span.Overlaps(head.Span) }
		if len(histories) == 0 || slices.ContainsFunc(histories[len(histories)-1].Heads, hasKeys) {
			histories = append(histories, History{SelectorMs: LatestHistoryMs})
		}
		last := &histories[len(histories)-1]
		last.Heads = append(last.Heads, head)
	}
	// A late selector also fits the other store, whose links have other times.
	for index := range len(histories) - 1 {
		summary := summarizeHeads(histories[index].Heads)
		histories[index].SelectorMs = max(1, summary.StartMs, min(summary.LastMs, histories[index+1].Heads[0].StartMs-1))
	}
	if summary := summarizeHeads(e.Heads); summary.HasFutureStart {
		histories[len(histories)-1].SelectorMs = summary.LastMs
	}
	return histories
}

// summarizeHeads returns the maximum of each field, without a span.
func summarizeHeads(heads []*recoverypb.Head) *recoverypb.Head {
	summary := &recoverypb.Head{}
	for _, head := range heads {
		summary.StartMs = max(summary.StartMs, head.StartMs)
		summary.LastMs = max(summary.LastMs, head.LastMs)
		summary.LastWriteMs = max(summary.LastWriteMs, head.LastWriteMs)
		summary.LacksCheckpoint = summary.LacksCheckpoint || head.LacksCheckpoint
		summary.HasFutureStart = summary.HasFutureStart || head.HasFutureStart
	}
	return summary
}

func (e *ForkError) Error() string {
	formatTime := func(timeMs int64, layout string) string { return time.UnixMilli(timeMs).UTC().Format(layout) }
	var text strings.Builder
	fmt.Fprintf(&text, "the %s log has several histories, as after a restore from copies; repeat the command with one of these flags:", e.Store)
	for _, history := range e.ListHistories() {
		summary := summarizeHeads(history.Heads)
		selector := "latest"
		if history.SelectorMs != LatestHistoryMs {
			selector = formatTime(history.SelectorMs, "2006-01-02T15:04:05.000Z")
		}
		fmt.Fprintf(&text, "\n  --history %-24s  served until %s in %d key spans", selector, formatTime(summary.LastMs, time.RFC3339), len(history.Heads))
		if summary.LastWriteMs != 0 {
			fmt.Fprintf(&text, ", last write at %s", formatTime(summary.LastWriteMs, time.RFC3339))
		}
		if summary.LacksCheckpoint {
			text.WriteString("; cannot be selected, because its log leads to no readable checkpoint")
		}
	}
	if summarizeHeads(e.Heads).HasFutureStart {
		text.WriteString("\nsome of these times are after this machine's clock, so 'latest' selects none; after 'tristore admin time reset', they belong to an earlier history")
	}
	return text.String()
}
