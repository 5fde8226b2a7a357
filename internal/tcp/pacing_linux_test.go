package tcp

import (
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
		if actual := readAlgorithm(t, int(file.Fd())); actual != unpacedAlgorithm {
			t.Errorf("the %s socket uses %q, expected %q", name, actual, unpacedAlgorithm)
		}
		file.Close()
	}
}

// unconnectedSocket is a syscall.RawConn that supports only Control.
type unconnectedSocket struct {
	syscall.RawConn
	descriptor int
}

func (s unconnectedSocket) Control(configure func(uintptr)) error {
	configure(uintptr(s.descriptor))
	return nil
}

func TestOtherAddressesUseBBR(t *testing.T) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(descriptor)
	const expected = "bbr"
	if err := setCongestionControl(descriptor, expected); err != nil {
		t.Skipf("the kernel does not permit BBR: %v", err)
	}
	for _, address := range []string{"192.0.2.1:9000", "0.0.0.0:9000", "[::]:9000", ":9000"} {
		if err := setCongestionControl(descriptor, unpacedAlgorithm); err != nil {
			t.Fatal(err)
		}
		if err := configureSocket("tcp", address, unconnectedSocket{descriptor: descriptor}); err != nil {
			t.Fatal(err)
		}
		if actual := readAlgorithm(t, descriptor); actual != expected {
			t.Errorf("a socket for %s uses %q, expected %q", address, actual, expected)
		}
	}
}
