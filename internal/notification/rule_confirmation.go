package notification

import (
	"context"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/feed"
)

const (
	confirmationTimeout = 2 * time.Second
	// confirmationRetryInterval leaves most of the time to the delivery while control is unavailable.
	confirmationRetryInterval = 5 * confirmationTimeout
)

// ruleConfirmation keeps the cached map from deciding to drop an event, because that map can lack a rule which was acknowledged
// before the event. While control is unavailable, the delivery continues with the cached rules, and its stored cursor stays behind.
type ruleConfirmation struct {
	// The cached map has the rules of all events before confirmedCursor.
	confirmedCursor feed.Cursor
	// unconfirmedCursor, unless nil, precedes the first event that unconfirmedRules have dropped without a confirmation.
	unconfirmedCursor *feed.Cursor
	unconfirmedRules  []*clusterpb.NotificationRule
	retryTime         time.Time
}

// confirmRules formats batch, which starts at cursor, with confirmed rules if it can. If those differ from the rules
// that have dropped earlier events, it replaces batch by an empty one that returns to these events.
func (d *delivery) confirmRules(ctx context.Context, cursor feed.Cursor, batch *Batch) {
	c := &d.confirmation
	isNeeded := c.unconfirmedCursor != nil || len(batch.Records) < len(batch.events) && batch.Next.Follows(c.confirmedCursor)
	if !isNeeded || time.Now().Before(c.retryTime) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	confirmedCursor, err := d.Feeds.ConfirmMap(ctx, batch.Next)
	formatter := d.buildFormatter()
	if len(batch.events) > 0 { // Otherwise the message can be the gap of a lost cursor.
		batch.Message = formatter.FormatEvents(batch.events)
	}
	if err != nil {
		if c.unconfirmedCursor == nil {
			c.unconfirmedCursor, c.unconfirmedRules = &cursor, formatter.Rules
		}
		c.retryTime = time.Now().Add(confirmationRetryInterval)
		return
	}
	if c.unconfirmedCursor != nil && !slices.EqualFunc(c.unconfirmedRules, formatter.Rules, (*clusterpb.NotificationRule).EqualVT) {
		*batch = Batch{Next: *c.unconfirmedCursor}
	}
	*c = ruleConfirmation{confirmedCursor: confirmedCursor}
}
