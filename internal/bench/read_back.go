package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/history"
)

const (
	// DefaultReadBackConcurrency and DefaultRetryTimeout apply to the zero values of ReadBackConfig.
	DefaultReadBackConcurrency = 1024
	DefaultRetryTimeout        = 30 * time.Second

	readBackRetryInterval = 250 * time.Millisecond
	readBackPageSize      = 1000
	// listSpanKeyCount is the number of written keys in each span of the key space that is listed in sequence.
	listSpanKeyCount = 20 * readBackPageSize
)

// ReadBackConfig describes a read-back.
type ReadBackConfig struct {
	Target      Target
	Concurrency int
	// Timeout is as in s3client.Config.
	Timeout time.Duration
	// RetryTimeout is the time from the first failure of any request until failures are final.
	RetryTimeout time.Duration
	// SkipListing omits the listing of the written part of the key space.
	SkipListing bool
	// Progress is as in Config.
	Progress func(line string)
}

type readBacker struct {
	config ReadBackConfig
	client *s3client.Client
	clock  *history.Clock
	writer *history.Writer
	// firstFailure is the timestamp of the first failed request, or 0.
	firstFailure atomic.Int64
}

// ReadBack reads every key that the histories tried to write or delete, lists them, and writes the
// history of those requests to output. history.Check then verifies the responses.
func ReadBack(ctx context.Context, config ReadBackConfig, histories []history.History, output io.Writer) error {
	config.RetryTimeout = cmp.Or(config.RetryTimeout, DefaultRetryTimeout)
	clientConfig, err := config.Target.NewClientConfig(config.Timeout)
	if err != nil {
		return err
	}
	var keys []string
	for _, recorded := range histories {
		if bucket := recorded.Header.Bucket; bucket != "" && bucket != config.Target.Bucket {
			return fmt.Errorf("the history is of bucket %q, but the target's bucket is %q", bucket, config.Target.Bucket)
		}
		for index := range recorded.Operations {
			if operation := &recorded.Operations[index]; operation.Kind.IsMutation() {
				keys = append(keys, operation.Key)
			}
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	r := &readBacker{config: config, clock: history.NewClock()}
	if r.client, err = s3client.New(clientConfig); err != nil {
		return err
	}
	defer r.client.Close()
	if r.writer, err = history.NewWriter(output, newHistoryHeader(config.Target)); err != nil {
		return err
	}
	return errors.Join(r.run(ctx, keys), r.writer.Close())
}

func (r *readBacker) run(ctx context.Context, keys []string) error {
	var readCount atomic.Int64
	if r.config.Progress != nil {
		defer runPeriodically(time.Second, func() {
			r.config.Progress(fmt.Sprintf("read-back: %d of %d keys", min(int(readCount.Load()), len(keys)), len(keys)))
		})()
	}
	var group errgroup.Group
	for range max(cmp.Or(r.config.Concurrency, DefaultReadBackConcurrency), 1) {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := int(readCount.Add(1) - 1)
				if index >= len(keys) {
					break
				}
				// The checker reports a key whose last read failed.
				_ = r.sendUntilSuccess(ctx, func() (history.Operation, s3client.Response) {
					return history.Operation{Kind: history.Get, Key: keys[index], ReadBack: true}, r.client.Get(keys[index])
				})
				if index%listSpanKeyCount == 0 && !r.config.SkipListing {
					if err := r.listSpan(ctx, keys, index); err != nil {
						return err
					}
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// listSpan lists the span of the key space that starts with keys[first].
func (r *readBacker) listSpan(ctx context.Context, keys []string, first int) error {
	// A proper prefix of a key precedes it.
	cursor := s3client.Cursor{After: keys[0][:len(keys[0])-1]}
	if first > 0 {
		cursor.After = keys[first-1]
	}
	lastKey := keys[min(first+listSpanKeyCount, len(keys))-1]
	for truncated := true; truncated && cursor.After < lastKey && ctx.Err() == nil; {
		err := r.sendUntilSuccess(ctx, func() (history.Operation, s3client.Response) {
			response, page := r.client.List(&cursor, readBackPageSize)
			truncated = page == nil || page.Truncated
			return history.Operation{Kind: history.List, Page: page}, response
		})
		if err != nil {
			return fmt.Errorf("read-back: list after %q: %w", cursor.After, err)
		}
	}
	return nil
}

// sendUntilSuccess records each attempt, and returns the error of the last.
func (r *readBacker) sendUntilSuccess(ctx context.Context, send func() (history.Operation, s3client.Response)) error {
	for {
		start := r.clock.Now()
		operation, response := send()
		operation.Start, operation.End = start, r.clock.Now()
		setResponse(&operation, response)
		r.writer.Record(operation)
		if response.Outcome.IsSuccess() || response.Outcome == history.Corrupt {
			return response.Err
		}
		r.firstFailure.CompareAndSwap(0, operation.End)
		if time.Duration(operation.End-r.firstFailure.Load()) >= r.config.RetryTimeout || ctx.Err() != nil {
			return response.Err
		}
		sleepUntil(ctx, time.Now().Add(readBackRetryInterval))
	}
}
