package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/tristore/tristore/internal/buffer"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/rpc/simnet"
)

// textMessage is its own encoding.
type textMessage struct{ text string }

func (m *textMessage) SizeVT() int { return len(m.text) }
func (m *textMessage) MarshalToSizedBufferVT(destination []byte) (int, error) {
	return copy(destination, m.text), nil
}

func (m *textMessage) UnmarshalVT(encoded []byte) error {
	m.text = string(encoded)
	return nil
}

var (
	echoMethod = rpc.NewMethod[textMessage, textMessage](900, "test.Echo", rpc.AnyNode)
	errTest    = rpc.NewError(900, "test failure")
)

func registerEcho(transport *rpc.Transport) {
	echoMethod.HandleInline(transport, func(request *textMessage, call rpc.ServerCall[*textMessage]) {
		call.ReplyWithPayload(request, call.Payload)
		call.Payload.Release()
	})
}

func callEcho(ctx context.Context, transport *rpc.Transport, node uint32) error {
	response, err := echoMethod.Call(ctx, transport, node, rpc.LaneMetadata, &textMessage{"hello"})
	if err == nil && response.text != "hello" {
		return fmt.Errorf("response %q, expected hello", response.text)
	}
	return err
}

func requireErrors(t *testing.T, actual error, expected ...error) {
	t.Helper()
	if len(expected) == 0 && actual != nil {
		t.Fatal(actual)
	}
	for _, target := range expected {
		if !errors.Is(actual, target) {
			t.Fatalf("error %v, expected it to wrap %v", actual, target)
		}
	}
}

// runWithPair runs test with a connected client (node 1) and an echo server (node 2).
func runWithPair(t *testing.T, test func(t *testing.T, network *simnet.Network, client, server *rpc.Transport)) {
	synctest.Test(t, func(t *testing.T) {
		network, transports := simnet.NewTransports(t, 1, 1, 2)
		registerEcho(transports[2])
		requireErrors(t, callEcho(t.Context(), transports[1], 2))
		test(t, network, transports[1], transports[2])
	})
}

func checkConcurrentPayloads(t *testing.T, client *rpc.Transport, node uint32) {
	var callers sync.WaitGroup
	for i, size := range []int{0, 1, 4096, 16<<10 - 30, 16 << 10, 160_000, 256 << 10, 5<<20 + 1} {
		callers.Go(func() {
			source := buffer.Get((size/buffer.Alignment + 1) * buffer.Alignment)
			defer source.Release()
			for j := range source.Bytes {
				source.Bytes[j] = byte(i + j + j>>8)
			}
			text := fmt.Sprint("call ", i)
			response, payload, err := echoMethod.CallWithPayload(t.Context(), client, node, rpc.LaneData,
				&textMessage{text}, rpc.Payload{Buffer: source, Bytes: source.Bytes[:size]})
			defer payload.Release()
			if err != nil || response.text != text || !bytes.Equal(payload.Bytes, source.Bytes[:size]) {
				t.Errorf("payload of %d bytes: response %v with %d bytes, error %v", size, response, len(payload.Bytes), err)
			} else if size >= 4096 && uintptr(unsafe.Pointer(&payload.Bytes[0]))%4096 != 0 {
				t.Errorf("payload of %d bytes is not aligned", size)
			}
		})
	}
	callers.Wait()
}

func TestPayloadsRoundTripRemotelyAndLocally(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *simnet.Network, client, server *rpc.Transport) {
		checkConcurrentPayloads(t, client, 2)
		checkConcurrentPayloads(t, server, 2)
	})
}

func TestErrorCodeSurvivesAndNestedNotSentDoesNot(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *simnet.Network, client, server *rpc.Transport) {
		echoMethod.Handle(server, func(ctx context.Context, _ *textMessage) (*textMessage, error) {
			return nil, fmt.Errorf("peer %d: %w: %w", rpc.PeerFromContext(ctx), errTest, rpc.ErrNotSent)
		})
		err := callEcho(t.Context(), client, 2)
		requireErrors(t, err, rpc.ErrRemote, errTest)
		expected := "test.Echo on node 2: remote error: peer 1: test failure: request not delivered"
		if errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrOverloaded) || err.Error() != expected {
			t.Fatalf("error %q, expected only a remote error %q", err, expected)
		}
		echoMethod.Unregister(server)
		requireErrors(t, callEcho(t.Context(), client, 2), rpc.ErrNotSent, rpc.ErrUnknownMethod)
	})
}

func TestOneWayMessagesArriveInOrder(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *simnet.Network, client, server *rpc.Transport) {
		var receivedCount atomic.Int32
		echoMethod.HandleInline(server, func(request *textMessage, _ rpc.ServerCall[*textMessage]) {
			if expected := fmt.Sprint(receivedCount.Add(1) - 1); request.text != expected {
				t.Errorf("message %s, expected %s", request.text, expected)
			}
		})
		for i := range 1000 {
			requireErrors(t, echoMethod.Send(client, 2, rpc.LaneRaft, &textMessage{fmt.Sprint(i)}, rpc.Payload{}))
			time.Sleep(20 * time.Microsecond)
		}
		time.Sleep(time.Second)
		if receivedCount.Load() != 1000 {
			t.Fatalf("received %d messages, expected 1000", receivedCount.Load())
		}
	})
}

func TestSlowHandlerIsNotMistakenForSilentPeer(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *simnet.Network, client, server *rpc.Transport) {
		echoMethod.Handle(server, func(_ context.Context, request *textMessage) (*textMessage, error) {
			time.Sleep(time.Minute)
			return request, nil
		})
		requireErrors(t, callEcho(t.Context(), client, 2))
	})
}

func TestDeadlineReachesHandler(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *simnet.Network, client, server *rpc.Transport) {
		handlerErrors, callErrors := make(chan error, 1), make(chan error, 1)
		echoMethod.Handle(server, func(ctx context.Context, _ *textMessage) (*textMessage, error) {
			<-ctx.Done()
			handlerErrors <- ctx.Err()
			return nil, ctx.Err()
		})
		echoMethod.CallAsync(client, 2, rpc.LaneMetadata, &textMessage{}, rpc.Payload{}, time.Second,
			func(_ *textMessage, _ rpc.Payload, err error) { callErrors <- err })
		requireErrors(t, <-callErrors, rpc.ErrOutcomeUnknown, context.DeadlineExceeded)
		requireErrors(t, <-handlerErrors, context.DeadlineExceeded)
	})
}

func TestSilentPeerFailsCallsAndRecovers(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *simnet.Network, client, _ *rpc.Transport) {
		network.PartitionOneWay([]uint32{2}, []uint32{1})
		start := time.Now()
		requireErrors(t, callEcho(t.Context(), client, 2), rpc.ErrOutcomeUnknown, rpc.ErrUnreachable)
		if elapsed := time.Since(start); elapsed > 4*time.Second || client.IsReachable(2) {
			t.Fatalf("failed after %v with IsReachable %v", elapsed, client.IsReachable(2))
		}
		for range 100 {
			start = time.Now()
			requireErrors(t, callEcho(t.Context(), client, 2), rpc.ErrNotSent, rpc.ErrUnreachable)
			if elapsed := time.Since(start); elapsed > 500*time.Millisecond {
				t.Fatalf("call to an unreachable peer took %v", elapsed)
			}
			time.Sleep(100 * time.Millisecond)
		}
		network.Heal()
		for deadline := time.Now().Add(2 * time.Second); !client.IsReachable(2); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("IsReachable did not redial the healed peer")
			}
		}
		requireErrors(t, callEcho(t.Context(), client, 2))
	})
}

func TestOneWayMessagesDetectSilentPeer(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *simnet.Network, client, _ *rpc.Transport) {
		time.Sleep(time.Minute)
		network.Pause(2)
		requireErrors(t, echoMethod.Send(client, 2, rpc.LaneMetadata, &textMessage{}, rpc.Payload{}))
		time.Sleep(1100 * time.Millisecond)
		if client.IsReachable(2) {
			t.Fatal("paused peer is reported as reachable")
		}
		network.Resume(2)
		time.Sleep(10 * time.Millisecond)
		if !client.IsReachable(2) {
			t.Fatal("resumed peer is reported as unreachable")
		}
	})
}

func TestIdleConnectionSendsNothingAndIsReplaced(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *simnet.Network, client, _ *rpc.Transport) {
		time.Sleep(2 * time.Second)
		var writeCount atomic.Int32
		network.SetLatency(func(_, _ uint32) time.Duration { writeCount.Add(1); return time.Millisecond }, 0)
		time.Sleep(time.Hour)
		if writeCount.Load() != 0 {
			t.Fatalf("idle connection made %d writes", writeCount.Load())
		}
		requireErrors(t, callEcho(t.Context(), client, 2))
	})
}

func TestEachConnectionIsWarmedUpOnceAndStaysUsable(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *simnet.Network, client, server *rpc.Transport) {
		for range 2 {
			if first, second := client.WarmUp(server.NodeID(), rpc.LaneData), client.WarmUp(server.NodeID(), rpc.LaneData); !first || second {
				t.Fatalf("WarmUp returned %v and %v, expected true and false", first, second)
			}
			time.Sleep(10 * time.Second)
			if client.WarmUp(server.NodeID(), rpc.LaneData) {
				t.Fatal("the connection was replaced after its padding")
			}
			network.ResetConnections(server.NodeID())
			time.Sleep(time.Second)
		}
	})
}

func TestRestartedPeerIsRedialed(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *simnet.Network, client, server *rpc.Transport) {
		server.Close()
		time.Sleep(time.Millisecond)
		requireErrors(t, callEcho(t.Context(), client, 2), rpc.ErrNotSent, rpc.ErrUnreachable)
		requireErrors(t, callEcho(t.Context(), server, 1), rpc.ErrNotSent, rpc.ErrClosed)
		registerEcho(network.NewTransport(t, 2))
		time.Sleep(time.Second)
		requireErrors(t, callEcho(t.Context(), client, 2))
	})
}

func TestFullQueueRefusesWithoutBlockingOtherLanes(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *simnet.Network, client, _ *rpc.Transport) {
		payload := rpc.Payload{Bytes: make([]byte, 1<<20)}
		network.SetLatency(func(_, _ uint32) time.Duration { return 50 * time.Millisecond }, 0)
		var err error
		for i := 0; i < 100 && err == nil; i++ {
			err = echoMethod.Send(client, 2, rpc.LaneData, &textMessage{}, payload)
		}
		requireErrors(t, err, rpc.ErrNotSent, rpc.ErrOverloaded)
		start := time.Now()
		requireErrors(t, callEcho(t.Context(), client, 2))
		if elapsed := time.Since(start); elapsed != 100*time.Millisecond {
			t.Fatalf("call on another lane took %v, expected one round trip", elapsed)
		}
	})
}

func TestOversizedFrameIsRefused(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *simnet.Network, client, server *rpc.Transport) {
		oversized := rpc.Payload{Bytes: make([]byte, rpc.MaxPayloadSize+1)}
		requireErrors(t, echoMethod.Send(client, 2, rpc.LaneData, &textMessage{}, oversized), rpc.ErrNotSent, rpc.ErrFrameTooLarge)
		echoMethod.HandleInline(server, func(request *textMessage, call rpc.ServerCall[*textMessage]) {
			call.ReplyWithPayload(request, oversized)
		})
		requireErrors(t, callEcho(t.Context(), client, 2), rpc.ErrOutcomeUnknown, rpc.ErrFrameTooLarge)
	})
}

func TestNotSentRequestsNeverRunUnderFaults(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *simnet.Network, client, server *rpc.Transport) {
		const callCount = 4000
		var mutex sync.Mutex
		runCounts, outcomes := map[string]int{}, map[string][]error{}
		echoMethod.HandleInline(server, func(request *textMessage, call rpc.ServerCall[*textMessage]) {
			mutex.Lock()
			defer mutex.Unlock()
			runCounts[request.text]++
			call.Reply(request)
		})
		for i := range callCount {
			text := fmt.Sprint(i)
			echoMethod.CallAsync(client, 2, rpc.LaneData, &textMessage{text}, rpc.Payload{}, time.Duration(i%3)*time.Millisecond,
				func(_ *textMessage, _ rpc.Payload, err error) {
					mutex.Lock()
					defer mutex.Unlock()
					outcomes[text] = append(outcomes[text], err)
				})
			switch {
			case i%97 == 0:
				network.ResetConnections(2)
			case i%1500 == 100:
				network.Isolate(2)
			case i%1500 == 600:
				network.Heal()
			}
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		mutex.Lock()
		defer mutex.Unlock()
		successCount, notSentCount := 0, 0
		for i := range callCount {
			text := fmt.Sprint(i)
			if len(outcomes[text]) != 1 {
				t.Fatalf("call %d completed %d times", i, len(outcomes[text]))
			}
			err, runCount := outcomes[text][0], runCounts[text]
			switch {
			case err == nil && runCount == 1:
				successCount++
			case errors.Is(err, rpc.ErrNotSent) && runCount == 0:
				notSentCount++
			case errors.Is(err, rpc.ErrOutcomeUnknown) && runCount <= 1:
			default:
				t.Fatalf("call %d ran %d times and returned %v", i, runCount, err)
			}
		}
		if successCount == 0 || notSentCount == 0 {
			t.Fatalf("%d calls succeeded and %d were not sent, expected some of each", successCount, notSentCount)
		}
	})
}

func TestIsolatedCallIsFollowedByNoPing(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *simnet.Network, client, _ *rpc.Transport) {
		var writeCount atomic.Int32
		time.Sleep(2 * time.Second)
		network.SetLatency(func(_, _ uint32) time.Duration {
			writeCount.Add(1)
			return time.Millisecond
		}, 0)
		const callCount = 5
		for range callCount {
			requireErrors(t, callEcho(t.Context(), client, 2))
			time.Sleep(2 * time.Second)
		}
		if writeCount.Load() != 2*callCount {
			t.Fatalf("%d calls made %d writes, expected one request and one reply each", callCount, writeCount.Load())
		}
	})
}

func TestCancelledCallDetectsSilentPeer(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *simnet.Network, client, _ *rpc.Transport) {
		network.Pause(2)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		requireErrors(t, callEcho(ctx, client, 2), rpc.ErrOutcomeUnknown, context.DeadlineExceeded)
		time.Sleep(1300 * time.Millisecond)
		if client.IsReachable(2) {
			t.Fatal("paused peer is reported as reachable")
		}
	})
}
