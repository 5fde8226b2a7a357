package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/internal/timing"
)

var (
	undecodablePattern = regexp.MustCompile(`level=ERROR msg="[^"]*undecodable`)
	lostStripePattern  = regexp.MustCompile(`extent_id=(\d+) .*stripe_block=(\d+)`)

	errAcknowledgedStripe = errors.New("an undecodable stripe was acknowledged")
)

// lostStripeChecks counts the reported stripes for which no search of the index has completed yet. A seal can keep a
// stripe that was never acknowledged, and faults within P1 can then destroy it. The final read-back cannot
// tell that from a loss, because the workload may have overwritten the keys by then.
type lostStripeChecks struct{ pendingCount atomic.Int32 }

func (c *lostStripeChecks) checkCompletion() error {
	if count := c.pendingCount.Load(); count > 0 {
		return fmt.Errorf("%d searches of the index have not completed", count)
	}
	return nil
}

// startLostStripeCheck searches the index in the background if the log record reports an undecodable stripe.
func (s *simulation) startLostStripeCheck(record []byte) {
	if !undecodablePattern.Match(record) {
		return
	}
	match := lostStripePattern.FindSubmatch(record)
	if match == nil {
		s.t.Errorf("FAILURE: the record names no extent and stripe: %s", record)
		return
	}
	extentID, _ := strconv.ParseUint(string(match[1]), 10, 64)
	block, _ := strconv.ParseUint(string(match[2]), 10, 32)
	s.lostStripes.pendingCount.Add(1)
	go func() {
		defer s.lostStripes.pendingCount.Add(-1)
		if err := s.checkStripeUnreferenced(extentID, uint32(block)); errors.Is(err, errAcknowledgedStripe) {
			s.t.Errorf("FAILURE: %v", err)
		} else if err == nil {
			logEvent(s.t, "no key refers to extent %d from block %d on", extentID, block)
		}
	}()
}

// checkStripeUnreferenced repeats searchReferences through random nodes until it has a result, or the test ends.
func (s *simulation) checkStripeUnreferenced(extentID uint64, block uint32) error {
	for {
		if running := s.cluster.Node(rand.IntN(len(s.cluster.Config.Nodes))); running != nil && running.Index != nil {
			var err error
			if cluster.IsRecoveryExtent(extentID) {
				err = s.checkRecoveryStripe(running, extentID, block)
			} else {
				err = searchReferences(s.t.Context(), running.Index, extentID, block)
			}
			if err == nil || errors.Is(err, errAcknowledgedStripe) {
				return err
			}
		}
		if !timing.Sleep(s.t.Context(), 10*time.Millisecond) {
			return s.t.Context().Err()
		}
	}
}

// checkRecoveryStripe allows a durable stripe to be missing only after a loss of metadata, in an extent that is quarantined or deleted:
// a recovery restores the row of a quarantined extent whose deletion it has lost, and that extent has no files.
func (s *simulation) checkRecoveryStripe(observer *node.Node, extentID uint64, block uint32) error {
	lossErr := s.recoveryExtents.checkStripeNeverDurable(extentID, block)
	if lossErr == nil || !s.hasLostMetadata.Load() {
		return lossErr
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Second)
	defer cancel()
	row, err := observer.Control.GetExtent(ctx, extentID)
	if errors.Is(err, cluster.ErrExtentNotFound) || row.GetState() == clusterpb.Extent_QUARANTINED {
		return nil
	}
	return cmp.Or(err, lossErr)
}

// searchReferences returns errAcknowledgedStripe if a row refers to the stripe at block, or to a later one:
// stripes are acknowledged in order.
func searchReferences(ctx context.Context, client *index.Client, extentID uint64, block uint32) error {
	for cursor := []byte(nil); ; {
		pageContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		keys, nextCursor, err := client.ScanReferences(pageContext, cursor, 1000, extentID)
		cancel()
		for _, key := range keys {
			for _, locator := range key.Locators {
				if locator.StripeBlock >= block {
					return fmt.Errorf("%w: it is at block %d of extent %d, and key %q refers to block %d", errAcknowledgedStripe, block, extentID, key.Key, locator.StripeBlock)
				}
			}
		}
		if err != nil || nextCursor == nil {
			return err
		}
		cursor = nextCursor
	}
}

func TestLostStripeCheckFindsAcknowledgedStripe(t *testing.T) {
	t.Parallel()
	runWithWatchdog(t, func(t *testing.T) {
		s := newSimulation(t, testcluster.Options{Seed: 1, DrivesPerNode: 1})
		key, locator := s.putObject(0)
		requireNoError(t, s.cluster.Node(0).Index.Split(t.Context(), []index.Key{{BucketID: s.cluster.BucketID, Name: key}}))
		for block, expected := range map[uint32]error{locator.StripeBlock: errAcknowledgedStripe, locator.StripeBlock + locator.UnitBlockCount: nil} {
			if actual := s.checkStripeUnreferenced(locator.ExtentId, block); !errors.Is(actual, expected) {
				t.Errorf("the check of block %d gave %v, expected %v", block, actual, expected)
			}
		}
	})
}
