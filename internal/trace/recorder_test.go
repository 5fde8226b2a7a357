package trace

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/tristore/tristore/internal/trace/tracepb"
)

func readSession(t *testing.T, recorder *Recorder, request *tracepb.ReadRequest) *tracepb.ReadResponse {
	t.Helper()
	response, err := recorder.Read(request)
	if err != nil {
		t.Fatal(err)
	}
	return response
}

func TestEachSessionGetsTheRecordsOfItsFilter(t *testing.T) {
	var recorder Recorder
	filters := []*tracepb.Filter{nil, {Operation: "putobject"}, {Bucket: "b"}, {KeyPrefix: "2027/"}, {ErrorsOnly: true}, {MinDurationNs: 5}}
	readAll := func() (actual []string) {
		for index, filter := range filters {
			requestIDs := ""
			for _, record := range readSession(t, &recorder, &tracepb.ReadRequest{SessionId: uint64(index), Filter: filter, MaxRecords: 10}).Records {
				requestIDs += record.RequestId
			}
			actual = append(actual, requestIDs)
		}
		return actual
	}
	readAll()
	recorder.Add(&tracepb.Record{RequestId: "1", Operation: "PutObject", Bucket: "a", Key: "2027/x", Status: 200, DurationNs: 5})
	recorder.Add(&tracepb.Record{RequestId: "2", Operation: "GetObject", Bucket: "b", Key: "x", Status: 404})
	recorder.Add(&tracepb.Record{RequestId: "3", Operation: "GetObject", Bucket: "a", Key: "2027/x", Status: 200, Error: "aborted"})
	if actual, expected := strings.Join(readAll(), " "), "123 1 2 13 23 1"; actual != expected {
		t.Errorf("request IDs by session are %q, expected %q", actual, expected)
	}
	if repeated := strings.Join(readAll(), ""); repeated != "" {
		t.Errorf("a second read returned %q", repeated)
	}
}

func TestBuffersAndSessionsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder Recorder
		for sessionID := range uint64(MaxSessions) {
			readSession(t, &recorder, &tracepb.ReadRequest{SessionId: sessionID, MaxRecords: 2 * MaxRecords})
		}
		if _, err := recorder.Read(&tracepb.ReadRequest{SessionId: MaxSessions}); err == nil {
			t.Error("a session beyond MaxSessions started")
		}
		for range MaxRecords + 3 {
			recorder.Add(&tracepb.Record{Key: strings.Repeat("€", 1000)})
		}
		response := readSession(t, &recorder, &tracepb.ReadRequest{})
		if key := response.Records[0].Key; len(response.Records) != MaxRecords || response.DroppedCount != 3 || len(key) > maxTextBytes+utf8.UTFMax || !utf8.ValidString(key) {
			t.Errorf("%d records and %d dropped, with key %q", len(response.Records), response.DroppedCount, key)
		}
		time.Sleep(SessionTimeout + time.Second)
		if recorder.Add(&tracepb.Record{}); recorder.IsActive() {
			t.Error("the recorder is active after its sessions expired")
		}
	})
}

func BenchmarkRecorder(b *testing.B) {
	var recorder Recorder
	recordRequests := func(b *testing.B) {
		for b.Loop() {
			if recorder.IsActive() {
				recorder.Add(&tracepb.Record{Bucket: "photos", Key: "2027/01/08/user/0123456789abcdef.jpg", AccessKeyId: "access"})
			}
		}
	}
	b.Run("idle", recordRequests)
	if _, err := recorder.Read(&tracepb.ReadRequest{MaxRecords: MaxRecords}); err != nil {
		b.Fatal(err)
	}
	b.Run("traced", recordRequests)
}
