package rpc_test

import (
	"bytes"
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/rpc/simnet"
)

// startAppendCall sends 1 MiB to node 2. It returns the call, a weak pointer to that payload, and the channel of the result.
func startAppendCall(client *rpc.Transport) (rpc.AsyncCall, weak.Pointer[byte], <-chan error) {
	payload, result := bytes.Repeat([]byte{1}, 1<<20), make(chan error, 1)
	call := echoMethod.CallAsync(client, 2, rpc.LaneData, &textMessage{}, rpc.Payload{Bytes: payload}, time.Minute,
		func(_ *textMessage, _ rpc.Payload, err error) { result <- err })
	return call, weak.Make(&payload[0]), result
}

func countRequests(server *rpc.Transport) <-chan struct{} {
	requests := make(chan struct{}, 10)
	echoMethod.HandleInline(server, func(request *textMessage, call rpc.ServerCall[*textMessage]) {
		requests <- struct{}{}
		call.Payload.Release()
		call.Reply(request)
	})
	return requests
}

func TestRetainedCallDoesNotKeepItsSentPayload(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *simnet.Network, client, server *rpc.Transport) {
		countRequests(server)
		call, payload, result := startAppendCall(client)
		requireErrors(t, <-result)
		synctest.Wait()
		runtime.GC()
		if payload.Value() != nil {
			t.Error("the payload of a completed call is reachable, expected it to be collected")
		}
		runtime.KeepAlive(call)
	})
}

func TestWithdrawnRequestIsNotSentAndSparesItsNeighbors(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *simnet.Network, client, server *rpc.Transport) {
		requests := countRequests(server)
		network.SetLatency(func(_, _ uint32) time.Duration { return time.Millisecond }, 0) // The requests wait for the handshake.
		first, _, firstResult := startAppendCall(client)
		second, _, secondResult := startAppendCall(client)
		_, _, thirdResult := startAppendCall(client)
		second.Withdraw()
		second.Withdraw()
		requireErrors(t, <-secondResult, rpc.ErrNotSent, context.Canceled)
		requireErrors(t, <-firstResult)
		requireErrors(t, <-thirdResult)
		first.Withdraw()
		if actual := len(requests) + len(firstResult) + len(secondResult); actual != 2 {
			t.Errorf("%d requests and repeated results, expected 2 requests", actual)
		}
	})
}
