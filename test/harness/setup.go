package harness

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
)

// BuildExecutable builds the tristore binary of the working tree in directory, and returns its path.
func BuildExecutable(directory string) (string, error) {
	path := filepath.Join(directory, "tristore")
	if output, err := exec.Command("go", "build", "-o", path, "github.com/tristore/tristore/cmd/tristore").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build tristore: %w: %s", err, output)
	}
	return path, nil
}

// ReservePorts returns the base port of a free range for a cluster of up to 26 nodes, among the 880 ports from lowestPort on.
// A cluster does not use its base port, so listening on it until release keeps other tests out of the range.
func ReservePorts(lowestPort int) (basePort int, release func(), err error) {
	const rangeSize, rangeCount = 80, 11
	listen := func(port int) (net.Listener, error) { return net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port)) }
	for _, index := range rand.Perm(rangeCount) {
		basePort := lowestPort + index*rangeSize
		reservation, err := listen(basePort)
		if err != nil {
			continue
		}
		for port := basePort + 1; port < basePort+rangeSize && err == nil; port++ {
			var probe net.Listener
			if probe, err = listen(port); err == nil {
				err = probe.Close()
			}
		}
		if err == nil {
			return basePort, func() { reservation.Close() }, nil
		}
		reservation.Close()
	}
	return 0, nil, fmt.Errorf("no range of %d ports is free from port %d", rangeSize, lowestPort)
}
