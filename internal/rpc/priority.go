package rpc

import (
	"fmt"
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// laneCodePoints are the DSCP values by which the routers of an inter-site link tell background
// traffic from that of clients: AF11 for repair and CS1 for scrubbing.
var laneCodePoints = [laneCount]int{LaneRepair: 10, LaneScrub: 8}

// markLane sets the code point of the packets that conn sends. An in-memory connection has none.
func markLane(conn net.Conn, lane Lane) error {
	tcpConn, ok := conn.(*net.TCPConn)
	if !ok || laneCodePoints[lane] == 0 {
		return nil
	}
	setTrafficClass := ipv6.NewConn(tcpConn).SetTrafficClass
	if tcpConn.RemoteAddr().(*net.TCPAddr).IP.To4() != nil {
		setTrafficClass = ipv4.NewConn(tcpConn).SetTOS
	}
	if err := setTrafficClass(laneCodePoints[lane] << 2); err != nil {
		return fmt.Errorf("set DSCP %d on lane %v: %w", laneCodePoints[lane], lane, err)
	}
	return nil
}
