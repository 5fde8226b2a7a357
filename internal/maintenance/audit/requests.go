package audit

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/maintenance"
	"github.com/tristore/tristore/internal/maintenance/rangejob"
	"github.com/tristore/tristore/internal/release"
	"github.com/tristore/tristore/internal/rpc"
)

const (
	// maxAttemptCount audits of one span must fail before the whole audit does.
	maxAttemptCount = 3
	// maxRequestAge is the time for which RunAll continues an interrupted call, and so the age of its oldest result.
	maxRequestAge = 2 * rangejob.PassDeadline
)

var auditMethod = rpc.NewMethod[indexpb.AuditRequest, indexpb.AuditResponse](329, "index.Audit", rpc.ControlNodes)

// Control is the client of control.
type Control interface {
	cluster.Source
	cluster.ExtentTable
	HeaderModifier
}

// Coordinator audits the whole index. The leader of each range does the work, and stores a clean result, so an
// audit that is repeated with the same ID reads only the other ranges.
type Coordinator struct {
	Transport *rpc.Transport
	Index     *index.Client
	Control   Control
}

// RunAll audits the whole index, and records the result. It continues a call that was interrupted within maxRequestAge before
// now, unless another audit has changed the header's dangling entries since: a clean result can be older than those.
func (c Coordinator) RunAll(ctx context.Context, now time.Time) (Report, error) {
	var requestedMs int64
	var auditID uint64
	var startHeader *clusterpb.Header // Only its dangling entries are set.
	err := modifyHeader(ctx, c.Control, func(header *clusterpb.Header) {
		startHeader = (&clusterpb.Header{DanglingEntries: header.DanglingEntries}).CloneVT()
		if !c.Control.Map().Supports(release.RangeJobs) {
			return
		}
		if age := now.Sub(time.UnixMilli(header.AuditRequestedMs)); age < 0 || age > maxRequestAge {
			header.AuditRequestedMs = now.UnixMilli()
		}
		requestedMs = header.AuditRequestedMs
		encodedEntries, _ := startHeader.MarshalVT() // It cannot fail for this message.
		auditID = computeDigest(encodedEntries, uint64(requestedMs), header.RecoveryIncarnation, header.ForkVersion)
	})
	if err != nil {
		return Report{}, fmt.Errorf("record the start of the audit: %w", err)
	}
	report, err := c.auditIndex(ctx, &indexpb.AuditRequest{AuditId: auditID}, false)
	if err != nil {
		return report, err
	}
	return report, modifyHeader(ctx, c.Control, func(header *clusterpb.Header) {
		if report.DanglingCount > 0 {
			report.replaceCounts(header)
		} else { // An entry that another audit has recorded meanwhile can be newer than the result of its range.
			header.DanglingEntries = slices.DeleteFunc(header.DanglingEntries, func(entries *clusterpb.DanglingEntries) bool {
				return slices.ContainsFunc(startHeader.DanglingEntries, entries.EqualVT)
			})
		}
		if header.AuditRequestedMs == requestedMs {
			header.AuditRequestedMs = 0
		}
	})
}

// ListDangling returns all dangling entries, in the order of their keys, if absentExtentIDs count as deleted. Calls with
// the same arguments share their clean results, so no extent may be deleted between them.
func (c Coordinator) ListDangling(ctx context.Context, incarnation uint64, absentExtentIDs []uint64) ([]DanglingEntry, error) {
	request := &indexpb.AuditRequest{AbsentExtentIds: slices.Sorted(slices.Values(absentExtentIDs))}
	request.AuditId = computeDigest(nil, append([]uint64{incarnation}, request.AbsentExtentIds...)...)
	report, err := c.auditIndex(ctx, request, true)
	return report.Dangling, err
}

func computeDigest(text []byte, numbers ...uint64) uint64 {
	digest := fnv.New64a()
	digest.Write(text)
	_ = binary.Write(digest, binary.BigEndian, numbers) // A hash returns no error.
	return digest.Sum64()
}

func (c Coordinator) auditIndex(ctx context.Context, template *indexpb.AuditRequest, listsAll bool) (Report, error) {
	routes, err := c.Index.ListRoutes(ctx)
	if err != nil {
		return Report{}, fmt.Errorf("list ranges: %w", err)
	}
	usesLeaders := c.Control.Map().Supports(release.RangeJobs)
	localSlots := make(chan struct{}, maxLocalAudits)
	return auditSpans(ctx, partitionKeySpace(routes), func(ctx context.Context, span indexkey.Span) (report Report, err error) {
		request := &indexpb.AuditRequest{StartKey: span.Start, EndKey: span.End, AuditId: template.AuditId, AbsentExtentIds: template.AbsentExtentIds}
		for attemptCount := 1; usesLeaders && attemptCount < maxAttemptCount; attemptCount++ {
			if report, err = c.callLeader(ctx, request); err == nil {
				if report.listsAll = listsAll; !listsAll || report.DanglingCount == uint64(len(report.Dangling)) {
					return report, nil
				}
				break
			}
		}
		// The index client also reaches a leader to which this node has no link.
		localSlots <- struct{}{}
		defer func() { <-localSlots }()
		return auditSpan(ctx, c.Index, filteredTable{c.Control, request.AbsentExtentIds}, span, listsAll)
	})
}

func (c Coordinator) callLeader(ctx context.Context, request *indexpb.AuditRequest) (Report, error) {
	leaderID, err := maintenance.CallWithTimeout(ctx, func(ctx context.Context) (uint32, error) { return c.Index.FindLeader(ctx, request.StartKey) })
	if err != nil {
		return Report{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, maintenance.TaskTimeout)
	defer cancel()
	response, err := auditMethod.Call(ctx, c.Transport, leaderID, rpc.LaneMetadata, request)
	report := Report{KeyCount: response.GetKeyCount(), ReferencedBytes: response.GetReferencedBytes(), DanglingCount: response.GetDanglingCount()}
	for _, entry := range response.GetDangling() {
		report.Dangling = append(report.Dangling, DanglingEntry{BucketID: entry.BucketId, Key: string(entry.Key), ExtentID: entry.ExtentId, Reason: entry.Reason})
	}
	return report, err
}

func (a *auditor) handleAudit(ctx context.Context, request *indexpb.AuditRequest) (*indexpb.AuditResponse, error) {
	span := indexkey.Span{Start: request.StartKey, End: request.EndKey}
	// The children of a split inherit the row, whose counts are those of the parent.
	inputDigest := computeDigest(slices.Concat(span.Start, span.End), uint64(len(span.Start)), request.AuditId)
	if stored := a.readRequestedPass(span.Start); stored != nil && stored.InputDigest == inputDigest {
		return &indexpb.AuditResponse{KeyCount: stored.KeyCount, ReferencedBytes: stored.ReferencedBytes}, nil
	}
	report, err := Run(ctx, a.Index, filteredTable{a.Table, request.AbsentExtentIds}, span.Start, span.End)
	a.auditedKeys.Add(float64(report.KeyCount))
	if err != nil {
		return nil, err
	}
	response := &indexpb.AuditResponse{KeyCount: report.KeyCount, ReferencedBytes: report.ReferencedBytes, DanglingCount: report.DanglingCount}
	for _, entry := range report.Dangling {
		response.Dangling = append(response.Dangling, &indexpb.DanglingEntry{BucketId: entry.BucketID, Key: []byte(entry.Key), ExtentId: entry.ExtentID, Reason: entry.Reason})
	}
	if report.DanglingCount == 0 && report.KeyCount > 0 {
		pass := &indexpb.CompletedPass{Job: indexpb.CompletedPass_REQUESTED_AUDIT, InputDigest: inputDigest, KeyCount: report.KeyCount, ReferencedBytes: report.ReferencedBytes}
		if err := a.RecordPass(ctx, span, pass); err != nil {
			a.Logger.Debug("the result of an audit was not stored", "error", err)
		}
	}
	return response, nil
}

// readRequestedPass returns nil if the store cannot read the range of key.
func (a *auditor) readRequestedPass(key []byte) *indexpb.CompletedPass {
	host := a.GetHost()
	if host == nil {
		return nil
	}
	status, _ := host.Lookup(key)
	view, err := host.ReadLocal(status.Descriptor.GetGroupId())
	if err != nil {
		return nil
	}
	defer view.Close()
	pass, _ := rangestate.ReadCompletedPass(view, indexpb.CompletedPass_REQUESTED_AUDIT)
	return pass
}

// filteredTable omits the sorted absentIDs from the results of GetExtents.
type filteredTable struct {
	cluster.ExtentTable
	absentIDs []uint64
}

func (t filteredTable) GetExtents(ctx context.Context, extentIDs []uint64) ([]*clusterpb.Extent, error) {
	rows, err := t.ExtentTable.GetExtents(ctx, extentIDs)
	return slices.DeleteFunc(rows, func(row *clusterpb.Extent) bool {
		_, isAbsent := slices.BinarySearch(t.absentIDs, row.Id)
		return isAbsent
	}), err
}

// partitionKeySpace divides all keys at the start keys of routes, which are distinct and ascending, and groups the
// spans by leader. The keys of a range that is missing from routes are audited with its predecessor.
func partitionKeySpace(routes []*indexpb.Route) map[uint32][]indexkey.Span {
	spansByLeader := map[uint32][]indexkey.Span{}
	var startKey []byte
	var leaderID uint32
	for _, route := range routes {
		if len(route.StartKey) > 0 {
			spansByLeader[leaderID] = append(spansByLeader[leaderID], indexkey.Span{Start: startKey, End: route.StartKey})
		}
		startKey, leaderID = route.StartKey, route.LeaderNodeId
	}
	spansByLeader[leaderID] = append(spansByLeader[leaderID], indexkey.Span{Start: startKey})
	return spansByLeader
}

// auditSpans returns the sum of the reports of all spans. The first error cancels the other audits.
func auditSpans(ctx context.Context, spansByLeader map[uint32][]indexkey.Span, auditSpan func(context.Context, indexkey.Span) (Report, error)) (Report, error) {
	var total Report
	var mutex sync.Mutex
	audits, ctx := errgroup.WithContext(ctx)
	for _, spans := range spansByLeader {
		queue := make(chan indexkey.Span, len(spans))
		for _, span := range spans {
			queue <- span
		}
		close(queue)
		for range rangejob.MaxConcurrentPasses {
			audits.Go(func() error {
				for span := range queue {
					report, err := auditSpan(ctx, span)
					if err != nil {
						return err
					}
					mutex.Lock()
					total.addReport(report)
					mutex.Unlock()
				}
				return nil
			})
		}
	}
	err := audits.Wait()
	total.sortEntries()
	return total, err
}
