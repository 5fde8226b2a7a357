package history

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"
	"testing/synctest"
)

func encodeHistories(t testing.TB, histories ...History) *bytes.Reader {
	var file bytes.Buffer
	for _, recorded := range histories {
		writer, err := NewWriter(&file, recorded.Header)
		if err != nil {
			t.Fatal(err)
		}
		for _, operation := range recorded.Operations {
			writer.Record(operation)
		}
		if err := writer.Close(); err != nil {
			t.Fatal(err)
		}
	}
	return bytes.NewReader(file.Bytes())
}

func newHistoryWithEveryField() History {
	return History{Header: Header{Clock: "host", Bucket: "photos", Endpoints: []string{"http://a"}, PrivateKeySuffix: "p", ClientCount: 2}, Operations: []Operation{
		{Kind: Get, Outcome: Refused, ReadBack: true, Status: 503, Endpoint: 900, Start: 1 << 60, End: 1<<60 + 5, Key: "é\x00"},
		newList("d/", Page{After: "d/0", Delimiter: "/", Truncated: true, Entries: []Entry{newEntry("d/a", 1)}, CommonPrefixes: []string{"d/b/"}}, 1, 2),
		newList("", Page{}, 1, 2),
	}}
}

func TestFileRoundTrip(t *testing.T) {
	expected := []History{generateLargeHistory(20_000), newHistoryWithEveryField()}
	actual, err := Read(encodeHistories(t, expected...))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the histories differ after a round trip; error: %v", err)
	}
}

func TestDamagedFileIsRejected(t *testing.T) {
	expected := []History{newHistoryWithEveryField()}
	file, _ := io.ReadAll(encodeHistories(t, expected...))
	for offset := range file {
		if _, err := Read(bytes.NewReader(file[:offset])); !errors.Is(err, ErrMalformedFile) {
			t.Errorf("file truncated to %d bytes: error %v, expected ErrMalformedFile", offset, err)
		}
		file[offset] ^= 1
		// A zstd frame has bits that do not affect its content.
		if actual, err := Read(bytes.NewReader(file)); !errors.Is(err, ErrMalformedFile) && !reflect.DeepEqual(actual, expected) {
			t.Errorf("flipped bit at offset %d: error %v, expected ErrMalformedFile", offset, err)
		}
		file[offset] ^= 1
	}
}

func FuzzDecodeBlock(f *testing.F) {
	var encoder blockEncoder
	for _, operation := range newHistoryWithEveryField().Operations {
		encoder.appendOperation(&operation)
	}
	f.Add(encoder.data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if operations, err := decodeBlock(data); err == nil {
			if report := Check(Options{}, History{Operations: operations}); report.OperationCount != len(operations) {
				t.Errorf("OperationCount %d, expected %d", report.OperationCount, len(operations))
			}
		}
	})
}

func TestRecorderOrdersOperationsOfOneVirtualInstant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := NewRecorder(Header{})
		recorder.Record(newPut("k", 1, recorder.Now(), recorder.Now()))
		recorder.Record(newGet("k", 0, recorder.Now(), recorder.Now()))
		expectViolations(t, Check(Options{}, recorder.History()), LostObject)
	})
}
