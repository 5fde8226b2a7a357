package rpc

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/net/ipv4"

	"github.com/tristore/tristore/internal/release"
)

func TestBothEndsMarkBackgroundLanes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for lane, expected := range map[Lane]int{LaneRaft: 0, LaneData: 0, LaneRepair: 0x28, LaneScrub: 0x20} {
		client, dialErr := net.Dial("tcp", listener.Addr().String())
		server, acceptErr := listener.Accept()
		if err := errors.Join(dialErr, acceptErr); err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		defer server.Close()
		accepted := make(chan error, 1)
		go func() {
			_, _, err := acceptStream(server, nil, 2, release.Range{})
			accepted <- errors.Join(err, writeHello(server, hello{lane: lane, source: 2, destination: 1}))
		}()
		_, err := connectStream(client, nil, hello{lane: lane, source: 1, destination: 2})
		if err := errors.Join(err, <-accepted); err != nil {
			t.Fatal(err)
		}
		for _, conn := range []net.Conn{client, server} {
			if actual, err := ipv4.NewConn(conn).TOS(); err != nil || actual != expected {
				t.Errorf("lane %v: TOS %#x with error %v, expected %#x", lane, actual, err, expected)
			}
		}
	}
}
