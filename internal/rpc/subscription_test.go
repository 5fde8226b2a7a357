package rpc_test

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/rpc/simnet"
)

func TestSubscriberReceivesTheUpdatesWithinItsDuration(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *simnet.Network, client, server *rpc.Transport) {
		calls, updates := make(chan rpc.ServerCall[*textMessage], 1), make(chan *textMessage, 10)
		echoMethod.HandleInline(server, func(_ *textMessage, call rpc.ServerCall[*textMessage]) { calls <- call })
		echoMethod.Subscribe(client, 2, rpc.LaneMetadata, &textMessage{}, 2500*time.Millisecond, func(update *textMessage) { updates <- update })
		call := <-calls
		for range 5 {
			requireErrors(t, call.Publish(&textMessage{}))
			time.Sleep(time.Second)
		}
		if len(updates) != 3 {
			t.Errorf("the subscriber received %d updates, expected those at 0, 1 and 2 s", len(updates))
		}
	})
}
