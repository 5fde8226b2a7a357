package flow

import (
	"hash/crc32"
	"math/bits"
	"time"
)

// clientCount is the number of distinct Client values. It bounds the state of a Limiter.
const clientCount = 64

// Client is a class of requests that gets an equal share of an overloaded resource.
type Client uint8

// HashClient returns the Client of an access key, an object key or a prefix. Two names have the same
// Client, and then one share, with a probability of 1 in clientCount.
func HashClient(name []byte) Client { return Client(crc32.ChecksumIEEE(name) % clientCount) }

// fairBucket is a token bucket in which every active client has a guaranteed, equal share of the rate.
// All admitted work takes shared tokens, even if there are none. A client beyond its share is admitted
// only while there are some, so it gets exactly what the others leave.
type fairBucket struct {
	rate float64 // Tokens per second.
	// The unused time that the shared tokens, and those of a client, can make up for.
	burst, clientBurst time.Duration

	meanCost float64 // Of recent requests.
	shared   tokenCount
	clients  [clientCount]tokenCount
	// The sets of clients with a request since activeStart, and in the clientBurst before it.
	active, previouslyActive uint64
	activeStart              time.Time
}

type tokenCount struct {
	tokens     float64
	refillTime time.Time
}

func (c *tokenCount) refill(now time.Time, rate, limit float64) {
	if now.After(c.refillTime) {
		c.tokens = min(c.tokens+rate*now.Sub(c.refillTime).Seconds(), limit)
		c.refillTime = now
	}
}

// reset leaves the tokens of one burst.
func (b *fairBucket) reset(now time.Time) {
	b.shared = tokenCount{refillTime: now.Add(-b.burst)}
	for client := range b.clients {
		b.clients[client] = b.shared
	}
}

func (b *fairBucket) markActive(now time.Time, client Client) {
	if now.Sub(b.activeStart) >= b.clientBurst {
		b.previouslyActive = b.active
		b.active = 0
		b.activeStart = now
	}
	b.active |= 1 << client
}

// take reports whether an active client may start work of that cost. The answer does not depend on the
// cost, so that large and small requests are refused equally often.
func (b *fairBucket) take(now time.Time, client Client, cost float64) bool {
	if b.meanCost == 0 {
		b.meanCost = cost
	}
	share := b.rate / float64(bits.OnesCount64(b.active|b.previouslyActive))
	own := &b.clients[client]
	own.refill(now, share, max(share*b.clientBurst.Seconds(), b.meanCost))
	b.shared.refill(now, b.rate, max(b.rate*b.burst.Seconds(), b.meanCost))
	isAdmitted := own.tokens >= b.meanCost || b.shared.tokens > 0
	b.meanCost += (cost - b.meanCost) / clientCount
	if !isAdmitted {
		return false
	}
	own.tokens = max(own.tokens-cost, -cost)
	// Guaranteed shares could otherwise accumulate a debt that outlasts their load.
	b.shared.tokens = max(b.shared.tokens-cost, -max(b.rate*b.clientBurst.Seconds(), cost))
	return true
}
