package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/trace/tracepb"
)

// maxTraceBatchRecords is divided evenly between the gateways.
const maxTraceBatchRecords = 10_000

var readTraceMethod = rpc.NewMethod[tracepb.ReadRequest, tracepb.ReadResponse](802, "admin.ReadTrace", rpc.GatewayNodes|rpc.ControlNodes)

func (s *Service) readLocalTrace(_ context.Context, request *tracepb.ReadRequest) (*tracepb.ReadResponse, error) {
	return s.Recorder.Read(request)
}

func (s *Service) readTrace(ctx context.Context, request adminapi.TraceRequest) (adminapi.TraceBatch, error) {
	gateways := listLiveGateways(s.Control.Map())
	read := &tracepb.ReadRequest{
		SessionId: uint64(request.SessionID), MaxRecords: uint32(max(1, maxTraceBatchRecords/max(1, len(gateways)))),
		Filter: &tracepb.Filter{
			Operation: request.Operation, Bucket: request.Bucket, KeyPrefix: request.KeyPrefix, ErrorsOnly: request.ErrorsOnly,
			MinDurationNs: int64(request.MinSeconds * float64(time.Second)),
		},
	}
	batch := adminapi.TraceBatch{Requests: []adminapi.TracedRequest{}, Failures: []string{}}
	for _, result := range callNodes(ctx, gateways, func(ctx context.Context, nodeID uint32) (*tracepb.ReadResponse, error) {
		return readTraceMethod.Call(ctx, s.Transport, nodeID, rpc.LaneMetadata, read)
	}) {
		if result.err != nil {
			batch.Failures = append(batch.Failures, fmt.Sprintf("%s: %v", result.name, result.err))
			continue
		}
		batch.DroppedCount += result.response.DroppedCount
		for _, record := range result.response.Records {
			batch.Requests = append(batch.Requests, adminapi.TracedRequest{
				Time: time.Unix(0, record.EndTimeNs).UTC(), ID: record.RequestId, Node: result.name, Client: record.Client,
				AccessKey: record.AccessKeyId, Operation: record.Operation, Bucket: record.Bucket, Key: record.Key, Status: record.Status,
				Seconds: time.Duration(record.DurationNs).Seconds(), ReceivedBytes: record.ReceivedBytes, SentBytes: record.SentBytes, Error: record.Error,
			})
		}
	}
	slices.SortStableFunc(batch.Requests, func(a, b adminapi.TracedRequest) int { return a.Time.Compare(b.Time) })
	return batch, nil
}
