package restore

import (
	"context"
	"fmt"
	"log"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/test/harness"
)

const pageLength = 4000

// checkEntries compares the name, size, ETag and time of every entry, and one whole row in each page.
func checkEntries(ctx context.Context, connection harness.Connection) error {
	bucketID, err := findBucketID(connection.Control.Map())
	if err != nil {
		return err
	}
	client := index.NewClient(index.ClientConfig{Transport: connection.Transport, Source: connection.Control})
	defer client.Close()
	checkedCount := 0
	var readers errgroup.Group
	for _, entries := range listOwnRanges() {
		checkedCount += entries.end - entries.first
		readers.Go(func() error { return checkRange(ctx, client, bucketID, entries) })
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	log.Printf("all %d entries are as expected", checkedCount)
	return nil
}

func checkRange(ctx context.Context, client *index.Client, bucketID uint64, entries entryRange) error {
	query := index.ListQuery{BucketID: bucketID}
	if entries.first > 0 {
		query.After, _ = generateEntry(entries.first - 1)
	}
	for first := entries.first; first < entries.end; first += pageLength {
		query.Limit = min(pageLength, entries.end-first)
		page, isTruncated, err := client.List(ctx, query)
		if err != nil {
			return err
		}
		if len(page) != query.Limit || isTruncated != (first+query.Limit < *entryCount) {
			return fmt.Errorf("the page after %q has %d entries and truncation %v, expected %d entries", query.After, len(page), isTruncated, query.Limit)
		}
		for offset, actual := range page {
			name, row := generateEntry(first + offset)
			if expected := (index.ListEntry{Key: name, Size: row.Size, ETag: [16]byte(row.Etag), ModifiedMs: row.ModifiedMs}); actual != expected {
				return fmt.Errorf("entry %d is %+v, expected %+v", first+offset, actual, expected)
			}
			query.After = name
		}
		name, expected := generateEntry(first + first/pageLength%len(page))
		actual, err := client.Get(ctx, index.Key{BucketID: bucketID, Name: name})
		if err != nil {
			return err
		}
		if !actual.EqualVT(expected) {
			return fmt.Errorf("the row of %q is {%v}, expected {%v}", name, actual, expected)
		}
	}
	return nil
}
