package tcp

import "golang.org/x/sys/unix"

// unpacedAlgorithm is built into every kernel, and permitted to every user.
const unpacedAlgorithm = "reno"

func disablePacing(descriptor uintptr) {
	_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, unpacedAlgorithm) // It affects only speed.
}
