package notification

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/destination"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// maxBatchEvents halves after each failure and doubles after each success, so that a receiver with a limit on its
	// time or on the size of a request still makes progress.
	maxBatchEvents         = 1000
	sendTimeout            = 30 * time.Second
	readWait               = 10 * time.Second
	minBackoff, maxBackoff = 100 * time.Millisecond, 10 * time.Second
)

// Deliverer runs the notification jobs of a gateway.
type Deliverer struct {
	Source       cluster.Source
	Feeds        *feed.Service
	Destinations *destination.Registry
	Dial         destination.DialFunc // May be nil.
	Region       string
	Now          func() time.Time
}

// sender is the connection to one version of a destination.
type sender interface {
	// send returns nil once the destination has accepted all of message.
	send(ctx context.Context, message Message) error
	close()
}

// deliveryState is the stored state of a job.
type deliveryState struct {
	Cursor feed.Cursor `json:"cursor"`
}

// ListJobs is a jobs.Provider. The rules of a bucket that name the same destination share a job.
func (d *Deliverer) ListJobs(clusterMap *cluster.Map) (listed []jobs.Job) {
	for _, bucket := range clusterMap.Buckets {
		isListed := map[uint64]bool{}
		for _, rule := range bucket.NotificationRules {
			if bucket.State == clusterpb.Bucket_DELETED || isListed[rule.DeliveryId] {
				continue
			}
			isListed[rule.DeliveryId] = true
			listed = append(listed, jobs.Job{
				ID: fmt.Sprintf("notification-%d-%016x", bucket.Id, rule.DeliveryId), Kind: "notification", Bucket: bucket.Name,
				Name: destination.ParseARN(rule.Arn), TaskCount: 1, MaxLag: feed.MaxLag,
				Run: func(ctx context.Context, task *jobs.Task) error {
					return (&delivery{Deliverer: d, bucket: bucket, firstRule: rule, task: task}).run(ctx)
				},
			})
		}
	}
	return listed
}

// delivery is one run of a job.
type delivery struct {
	*Deliverer
	bucket    *clusterpb.Bucket
	firstRule *clusterpb.NotificationRule
	task      *jobs.Task

	sender        sender // Nil before the first message.
	senderVersion uint64
	confirmation  ruleConfirmation
}

func (d *delivery) run(ctx context.Context) error {
	var state deliveryState
	found, err := d.task.LoadState(&state)
	if err == nil && !found {
		state.Cursor, err = feed.ParseCursor(d.firstRule.StartCursor)
	}
	if err != nil {
		return err
	}
	defer d.closeSender()
	for limit, backoff := maxBatchEvents, minBackoff; ctx.Err() == nil; {
		batch, err := d.deliverBatch(ctx, state.Cursor, limit)
		d.task.SetError(err)
		if err != nil {
			timing.Sleep(ctx, backoff)
			limit, backoff = max(limit/2, 1), min(2*backoff, maxBackoff)
			continue
		}
		limit, backoff, state.Cursor = min(2*limit, maxBatchEvents), minBackoff, batch.Next
		d.task.SetState(deliveryState{Cursor: *cmp.Or(d.confirmation.unconfirmedCursor, &state.Cursor)})
		d.task.AddCount("delivered", int64(len(batch.Records)))
		if len(batch.Gaps) > 0 {
			d.task.AddCount("gaps", 1)
		}
		if !batch.Watermark.IsZero() && d.confirmation.unconfirmedCursor == nil {
			d.task.SetCompleteUntil(batch.Watermark)
		}
	}
	return ctx.Err()
}

func (d *delivery) deliverBatch(ctx context.Context, cursor feed.Cursor, limit int) (Batch, error) {
	batch, err := ReadBatch(ctx, d.Feeds, d.bucket.Id, cursor, limit, readWait, d.buildFormatter)
	if errors.Is(err, feed.ErrNoFeed) { // A request to end the feed overlapped the one that stored the rules.
		err = errors.Join(err, d.Feeds.Enable(ctx, d.bucket.Id))
	}
	if err == nil {
		err = d.openSender()
	}
	if err == nil {
		d.confirmRules(ctx, cursor, &batch)
	}
	if err != nil || batch.IsEmpty() {
		return batch, err
	}
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	return batch, d.sender.send(ctx, batch.Message)
}

func (d *delivery) buildFormatter() *Formatter {
	formatter := &Formatter{Bucket: d.bucket, Region: d.Region}
	for _, rule := range d.Source.Map().Buckets[d.bucket.Id].GetNotificationRules() {
		if rule.DeliveryId == d.firstRule.DeliveryId {
			formatter.Rules = append(formatter.Rules, ExpandRule(rule)...)
		}
	}
	return formatter
}

// openSender keeps the sender unless the destination was replaced.
func (d *delivery) openSender() error {
	target, err := d.Destinations.Open(destination.ParseARN(d.firstRule.Arn), d.bucket.Owner)
	if err != nil || d.sender != nil && target.Version == d.senderVersion {
		return err
	}
	if err := CheckDestination(target.Destination); err != nil {
		return err
	}
	d.closeSender()
	if d.senderVersion = target.Version; target.Kafka != nil {
		d.sender = newKafkaSender(target, d.Dial)
	} else {
		d.sender = webhookSender{target, destination.NewHTTPClient(d.Dial), d.Now}
	}
	return nil
}

func (d *delivery) closeSender() {
	if d.sender != nil {
		d.sender.close()
		d.sender = nil
	}
}

// CheckDestination returns an error unless target can receive notifications.
func CheckDestination(target *clusterpb.Destination) error {
	if kind := destination.GetKind(target); kind == destination.KindS3 {
		return fmt.Errorf("destination %q has the kind %s, which cannot receive notifications", target.Name, kind)
	}
	return nil
}
