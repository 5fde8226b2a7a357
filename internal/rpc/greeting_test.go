package rpc_test

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/rpc/simnet"
)

func TestGreetingPrecedesTheFirstRequestOfANewOrIdleConnection(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *simnet.Network, client, server *rpc.Transport) {
		var step int
		var actual []string
		client.SetGreeting(func(uint32) []byte { return []byte(strconv.Itoa(step)) })
		echoMethod.Handle(server, func(ctx context.Context, request *textMessage) (*textMessage, error) {
			rpc.CheckGreeting(ctx, 1, func(content []byte) { actual = append(actual, string(content)) })
			return request, nil
		})
		for index, prepare := range []func(){
			func() {},
			func() { time.Sleep(rpc.GreetingIdleTime / 2) },
			func() { time.Sleep(rpc.GreetingIdleTime / 2) },
			func() { time.Sleep(rpc.GreetingIdleTime + time.Second) },
			func() { network.ResetConnections(2); time.Sleep(time.Second) },
		} {
			prepare()
			step = index
			_, err := echoMethod.Call(t.Context(), client, 2, rpc.LaneMetadata, &textMessage{})
			requireErrors(t, err)
		}
		if expected := []string{"0", "3", "4"}; !slices.Equal(actual, expected) {
			t.Errorf("the handler checked the greetings of the steps %v, expected %v", actual, expected)
		}
	})
}
