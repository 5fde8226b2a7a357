package tcp

import "golang.org/x/sys/unix"

const (
	networkAlgorithm = "bbr"
	// fallbackAlgorithm is the default of Linux.
	fallbackAlgorithm = "cubic"
	// unpacedAlgorithm is built into every kernel, and permitted to every user.
	unpacedAlgorithm = "reno"
)

func setCongestionControl(descriptor int, algorithm string) error {
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
}
