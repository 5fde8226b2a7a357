package http1

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// pausedConn suspends its first read, as a pause of the process does, and then reports an expired deadline or its bytes.
type pausedConn struct {
	net.Conn
	pause        time.Duration
	isTimerFirst bool
}

func (c *pausedConn) Read(output []byte) (int, error) {
	pause := c.pause
	if c.pause = 0; pause == 0 {
		return c.Conn.Read(output)
	}
	time.Sleep(pause)
	if c.isTimerFirst {
		return 0, os.ErrDeadlineExceeded
	}
	return len(output), nil
}

func TestPauseOfTheProcessDoesNotCountAgainstTheClient(t *testing.T) {
	for _, isTimerFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const readCount, readBytes = 4, 4096
			server, client := net.Pipe()
			defer server.Close()
			go func() { _, _ = client.Write(make([]byte, readCount*readBytes)) }()
			s := stream{
				conn:    &pausedConn{Conn: server, pause: time.Minute, isTimerFirst: isTimerFirst},
				options: &Options{StallTimeout: 30 * time.Second, MinBytesPerSecond: 2048},
			}
			s.limitTransferRate()
			var err error
			for count := 0; err == nil; count++ {
				if _, err = s.Read(make([]byte, readBytes)); err != nil && count < readCount {
					t.Fatalf("isTimerFirst=%v: read %d failed although the client has sent its bytes: %v", isTimerFirst, count, err)
				}
			}
			if !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("isTimerFirst=%v: the error for a stalled client is %v, expected a timeout", isTimerFirst, err)
			}
		})
	}
}
