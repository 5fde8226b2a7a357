package extent

import (
	"bytes"
	"errors"
	"io"
	"testing"
)

// download returns what Send writes for a range of record.
func (f *fixture) download(reader *Reader, record storedRecord, offset, length int, policy CachePolicy) ([]byte, error) {
	f.t.Helper()
	download, err := reader.Fetch(f.t.Context(), record.Locator, offset, length, policy)
	if err != nil {
		return nil, err
	}
	defer download.Release()
	var output bytes.Buffer
	byteCount, err := download.Send(f.t.Context(), &output)
	requireEqual(f.t, "byte count", byteCount, output.Len())
	return output.Bytes(), err
}

func (f *fixture) requireDownloadable(reader *Reader, policy CachePolicy, records ...storedRecord) {
	f.t.Helper()
	for _, record := range records {
		actual, err := f.download(reader, record, 0, len(record.data), policy)
		requireNoError(f.t, err)
		requireEqual(f.t, "download has the written bytes", bytes.Equal(actual, record.data), true)
	}
}

func TestDownloadedRangesAreExact(t *testing.T) {
	const size, writeSize = 900_000, chunksPerWrite * ChunkSize
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record, reader := f.writeSealedRecords(size)[0], f.startReader(ReaderConfig{})
		bounds := []int{0, 1, ChunkSize - 1, ChunkSize, writeSize - 1, writeSize, writeSize + 1, 2*writeSize + ChunkSize, size - 1, size}
		for index, start := range bounds {
			for _, end := range bounds[index:] {
				actual, err := f.download(reader, record, start, end-start, CacheNever)
				requireNoError(t, err)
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
		f.forgeBlock(record.Locator.ExtentId, 4, 3, 500)
		f.requireDownloadable(f.startReader(ReaderConfig{}), CacheNever, record)
		requireEqual(t, "missing slots", f.getRow(record.Locator.ExtentId).MissingSlots, 1<<4)
	})
}

func TestDownloadEndsBeforeAnUnrecoverableChunk(t *testing.T) {
	const wrongOffset = 700_000
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.makeRecord(900_000)
		expected := bytes.Clone(record.Data.Bytes)
		record.Data.Bytes[wrongOffset] ^= 1
		locator, err := f.startWriter(WriterConfig{}).NewUpload().Append(record).Wait(t.Context())
		requireNoError(t, err)
		actual, err := f.download(f.startReader(ReaderConfig{}), storedRecord{DirectoryEntry: DirectoryEntry{Locator: locator}}, 0, len(expected), CacheNever)
		requireError(t, err, ErrCorrupt)
		requireEqual(t, "only verified bytes were written", len(actual) > 0 && len(actual) <= wrongOffset && bytes.HasPrefix(expected, actual), true)
	})
}

func TestFailedWriteEndsTheDownloadWithoutRecovery(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(900_000)[0]
		download, err := f.startReader(ReaderConfig{}).Fetch(t.Context(), record.Locator, 0, len(record.data), CacheNever)
		requireNoError(t, err)
		defer download.Release()
		counts, writeErr := f.countDriveReads(), errors.New("the client has left")
		input, output := io.Pipe()
		input.CloseWithError(writeErr)
		_, err = download.Send(t.Context(), output)
		requireError(t, err, writeErr)
		requireEqual(t, "slots read after the write error", findReadSlots(counts), 0)
	})
}

func TestDegradedDownloadKeepsNoSources(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		record := f.writeSealedRecords(900_000)[0]
		f.Nodes[2].Stop()
		download, err := f.startReader(ReaderConfig{}).Fetch(t.Context(), record.Locator, 0, len(record.data), CacheNever)
		requireNoError(t, err)
		defer download.Release()
		requireEqual(t, "holds only the record", download.blocks == nil && bytes.Equal(download.verified.Bytes, record.data), true)
	})
}

func TestFullCacheAdmitsOnlyRepeatedReads(t *testing.T) {
	runWithCluster(t, 12, 1, func(t *testing.T, f *fixture) {
		records := f.writeSealedRecords(ChunkSize, ChunkSize, ChunkSize)
		reader, counts := f.startReader(ReaderConfig{CacheBytes: ChunkSize * 3 / 2}), f.countDriveReads()
		isCached := func(record storedRecord) bool {
			findReadSlots(counts)
			f.requireDownloadable(reader, CacheNever, record)
			return findReadSlots(counts) == 0
		}
		f.requireDownloadable(reader, CacheIfRepeated, records[0], records[1])
		f.requireDownloadable(reader, CacheNever, records[2], records[2])
		requireEqual(t, "the first record survives single and uncacheable reads", isCached(records[0]), true)
		f.requireDownloadable(reader, CacheIfRepeated, records[1])
		requireEqual(t, "the repeated record is cached", isCached(records[1]), true)
	})
}
