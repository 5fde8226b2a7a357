package extent_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/tristore/tristore/internal/erasure"
	"github.com/tristore/tristore/internal/extent/extenttest"
	"github.com/tristore/tristore/internal/extent/format"
	"github.com/tristore/tristore/internal/extent/reader"
)

// download returns what Send writes for a range of record.
func (f *fixture) download(reader *reader.Reader, record storedRecord, offset, length int, policy reader.CachePolicy) ([]byte, error) {
	f.t.Helper()
	download, err := reader.Fetch(f.t.Context(), record.Locator, offset, length, policy)
	if err != nil {
		return nil, err
	}
	defer download.Release()
	var output bytes.Buffer
	err = download.Send(f.t.Context(), &output, length)
	return output.Bytes(), err
}

func (f *fixture) requireDownloadable(reader *reader.Reader, policy reader.CachePolicy, records ...storedRecord) {
	f.t.Helper()
	for _, record := range records {
		actual, err := f.download(reader, record, 0, len(record.data), policy)
		extenttest.RequireNoError(f.t, err)
		extenttest.RequireEqual(f.t, "download has the written bytes", bytes.Equal(actual, record.data), true)
	}
}

func TestDownloadedRangesAreExact(t *testing.T) {
	const size, writeSize = 900_000, chunksPerWrite * format.ChunkSize
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record, recordReader := f.writeSealedRecords(size)[0], f.startReader(readerConfig{})
		bounds := []int{0, 1, format.ChunkSize - 1, format.ChunkSize, writeSize - 1, writeSize, writeSize + 1, 2*writeSize + format.ChunkSize, size - 1, size}
		for index, start := range bounds {
			for _, end := range bounds[index:] {
				actual, err := f.download(recordReader, record, start, end-start, reader.CacheNever)
				extenttest.RequireNoError(t, err)
				if !bytes.Equal(actual, record.data[start:end]) {
					t.Errorf("the %d bytes from %d to %d differ from the record", len(actual), start, end)
				}
			}
		}
	})
}

func TestDownloadRecoversWrongBytesAfterItsFirstWrite(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(900_000)[0]
		f.forgeBlock(record.Locator.ExtentId, 7, 3, 500)
		f.requireDownloadable(f.startReader(readerConfig{}), reader.CacheNever, record)
		extenttest.RequireEqual(t, "missing slots", f.getRow(record.Locator.ExtentId).MissingSlots(), erasure.SlotSetOf(7))
	})
}

func TestDownloadEndsBeforeAnUnrecoverableChunk(t *testing.T) {
	const wrongOffset = 700_000
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.makeRecord(900_000)
		expected := bytes.Clone(record.Data.Bytes)
		record.Data.Bytes[wrongOffset] ^= 1
		locator, err := f.startWriter(writerConfig{}).NewUpload().Append(record).Wait(t.Context())
		extenttest.RequireNoError(t, err)
		actual, err := f.download(f.startReader(readerConfig{}), storedRecord{RecordEntry: format.RecordEntry{Locator: locator}}, 0, len(expected), reader.CacheNever)
		extenttest.RequireError(t, err, format.ErrCorrupt)
		extenttest.RequireEqual(t, "only verified bytes were written", len(actual) > 0 && len(actual) <= wrongOffset && bytes.HasPrefix(expected, actual), true)
	})
}

func TestFailedWriteEndsTheDownloadWithoutRecovery(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(900_000)[0]
		download, err := f.startReader(readerConfig{}).Fetch(t.Context(), record.Locator, 0, len(record.data), reader.CacheNever)
		extenttest.RequireNoError(t, err)
		defer download.Release()
		counts, writeErr := f.countDriveReads(), errors.New("the client has left")
		input, output := io.Pipe()
		input.CloseWithError(writeErr)
		err = download.Send(t.Context(), output, len(record.data))
		extenttest.RequireError(t, err, writeErr)
		extenttest.RequireEqual(t, "slots read after the write error", findReadSlots(counts), erasure.SlotSet{})
	})
}

func TestDegradedDownloadKeepsNoSources(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(900_000)[0]
		f.Nodes[5].Stop()
		download, err := f.startReader(readerConfig{}).Fetch(t.Context(), record.Locator, 0, len(record.data), reader.CacheNever)
		extenttest.RequireNoError(t, err)
		defer download.Release()
		extenttest.RequireEqual(t, "held bytes", download.CountHeldBytes(), len(record.data))
		var output bytes.Buffer
		err = download.Send(t.Context(), &output, len(record.data))
		extenttest.RequireNoError(t, err)
		extenttest.RequireEqual(t, "the record is exact", bytes.Equal(output.Bytes(), record.data), true)
	})
}

func TestFullCacheAdmitsOnlyRepeatedReads(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		records := f.writeSealedRecords(format.ChunkSize, format.ChunkSize, format.ChunkSize)
		recordReader, counts := f.startReader(readerConfig{CacheBytes: format.ChunkSize * 3 / 2}), f.countDriveReads()
		isCached := func(record storedRecord) bool {
			findReadSlots(counts)
			f.requireDownloadable(recordReader, reader.CacheNever, record)
			return findReadSlots(counts).IsEmpty()
		}
		f.requireDownloadable(recordReader, reader.CacheIfRepeated, records[0], records[1])
		f.requireDownloadable(recordReader, reader.CacheNever, records[2], records[2])
		extenttest.RequireEqual(t, "the first record survives single and uncacheable reads", isCached(records[0]), true)
		f.requireDownloadable(recordReader, reader.CacheIfRepeated, records[1])
		extenttest.RequireEqual(t, "the repeated record is cached", isCached(records[1]), true)
	})
}
