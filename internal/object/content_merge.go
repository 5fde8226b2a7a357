package object

import (
	"bytes"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/extent/reader"
)

// mergeReadConcurrency bounds the short records that mergeRecords reads at a time.
const mergeReadConcurrency = 16

// mergeRecords replaces the records from firstRecord on with one. A row can
// therefore list the records of the largest object, however slowly it was uploaded. The collector
// reclaims the short records, which no row will reference.
func (w *contentWriter) mergeRecords(ctx context.Context, firstRecord int) error {
	if err := w.waitForRecords(ctx); err != nil {
		return err
	}
	length := 0
	for _, locator := range w.locators[firstRecord:] {
		length += int(locator.Length)
	}
	memory, err := w.reserveMemory(ctx, length)
	if err != nil {
		return err
	}
	data := buffer.Get(length)
	defer data.Release()
	var reads errgroup.Group
	reads.SetLimit(mergeReadConcurrency)
	remainder := data.Bytes
	for _, locator := range w.locators[firstRecord:] {
		output := bytes.NewBuffer(remainder[:0:locator.Length])
		remainder = remainder[locator.Length:]
		reads.Go(func() error {
			download, err := w.store.fetchRecordRange(ctx, recordRange{locator, 0, int(locator.Length), reader.CacheNever}, false)
			if err != nil {
				return err
			}
			defer download.Release()
			_, err = download.Send(ctx, output)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		memory.Release()
		return translateError(err)
	}
	w.locators = w.locators[:firstRecord]
	w.inFlight = append(w.inFlight, recordInFlight{pending: w.appendRecord(data), memory: memory})
	return w.waitForRecords(ctx)
}
