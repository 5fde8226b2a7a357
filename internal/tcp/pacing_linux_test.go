package tcp

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func readAlgorithm(t *testing.T, descriptor int) string {
	t.Helper()
	algorithm, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err != nil {
		t.Fatal(err)
	}
	return algorithm
}

func TestBothEndsOfALoopbackConnectionAreUnpaced(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	requireAlgorithm(t, listener, dialed, unpacedAlgorithm)
}

// requireAlgorithm checks both ends of the connection that was dialed to listener.
func requireAlgorithm(t *testing.T, listener net.Listener, dialed net.Conn, expected string) {
	t.Helper()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	for name, conn := range map[string]net.Conn{"dialed": dialed, "accepted": accepted} {
		file, err := conn.(*net.TCPConn).File()
		if err != nil {
			t.Fatal(err)
		}
		if actual := readAlgorithm(t, int(file.Fd())); actual != expected {
			t.Errorf("the %s socket uses %q, expected %q", name, actual, expected)
		}
		file.Close()
	}
}

func TestConnectionsWithEthernetSegmentsUseBBR(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var permissionErr error
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) {
			permissionErr = setCongestionControl(int(descriptor), networkAlgorithm)
			err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1460)
		})
		return errors.Join(controlErr, err, disablePacing("", "", socket))
	}}
	dialed, err := configureConnection(dialer.DialContext(t.Context(), "tcp", listener.Addr().String()))
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	if permissionErr != nil {
		t.Skipf("the kernel does not permit BBR: %v", permissionErr)
	}
	requireAlgorithm(t, listener, dialed, networkAlgorithm)
}
