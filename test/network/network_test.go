//go:build namespaces

package network

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	namespaceVariable = "TRISTORE_TEST_IN_NAMESPACE"
	siteRoundTrip     = 20 * time.Millisecond
	// maxDelayedPackets exceeds what the tests send in half of siteRoundTrip.
	maxDelayedPackets = 20_000
	mtu               = 9000
)

// runInNamespace runs test in a copy of this process, in new network and PID namespaces. The nodes and devices end with that copy.
func runInNamespace(t *testing.T, test func(n *network)) {
	if os.Getenv(namespaceVariable) != "" {
		test(newNetwork(t))
		return
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS}
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatalf("run the test in new namespaces, which needs root: %v", err)
	}
}

// network is the namespace of the test process, which routes between one bridge for each site. Packets between sites
// pass a TUN device that delays them, so TCP sees the round trip. Clients use a further bridge without a limit.
type network struct{ t *testing.T }

func newNetwork(t *testing.T) *network {
	n := &network{t}
	// The tools find the namespace of a process by its ID in the new PID namespace.
	n.requireSuccess(unix.Mount("proc", "/proc", "proc", 0, ""))
	n.runShell(0, "ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward")
	for bridge, address := range map[string]string{"site1": "10.1.1.254", "site2": "10.1.2.254", "site3": "10.1.3.254", "clients": "10.2.0.254"} {
		n.runShell(0, "ip link add name %[1]s mtu %[3]d type bridge; ip address add %[2]s/24 dev %[1]s; ip link set %[1]s up", bridge, address, mtu)
	}
	n.startDelayDevice()
	return n
}

func (n *network) requireSuccess(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// buildCommand returns a command in the network namespace of the process namespacePID, or in the test's if that is zero.
func buildCommand(namespacePID int, arguments ...string) *exec.Cmd {
	if namespacePID != 0 {
		arguments = append([]string{"nsenter", "--net", "--target", strconv.Itoa(namespacePID)}, arguments...)
	}
	return exec.Command(arguments[0], arguments[1:]...)
}

func (n *network) runShell(namespacePID int, format string, arguments ...any) {
	n.t.Helper()
	script := fmt.Sprintf(format, arguments...)
	if output, err := buildCommand(namespacePID, "sh", "-ec", script).CombinedOutput(); err != nil {
		n.t.Fatalf("%s: %v: %s", script, err, output)
	}
}

// startDelayDevice delays the packets between sites. Not every kernel has netem.
func (n *network) startDelayDevice() {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	n.requireSuccess(err)
	request, err := unix.NewIfreq("wan")
	n.requireSuccess(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	n.requireSuccess(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	n.runShell(0, `ip link set wan mtu %d txqueuelen %d up; ip route add default dev wan table 100
		for name in all wan; do echo 0 >/proc/sys/net/ipv4/conf/$name/rp_filter; done
		for site in site1 site2 site3; do ip rule add iif $site to 10.1.0.0/16 table 100 priority 1000; done`, mtu, maxDelayedPackets)
	type packet struct {
		bytes   []byte
		dueTime time.Time
	}
	packets := make(chan packet, maxDelayedPackets)
	go func() {
		for {
			bytes := make([]byte, mtu)
			if size, err := unix.Read(descriptor, bytes); err == nil {
				packets <- packet{bytes[:size], time.Now().Add(siteRoundTrip / 2)}
			}
		}
	}()
	go func() {
		for delayed := range packets {
			time.Sleep(time.Until(delayed.dueTime))
			_, _ = unix.Write(descriptor, delayed.bytes) // A network may lose a packet.
		}
	}()
}

// host is the network namespace of one node.
type host struct {
	pid                        int
	nodeAddress, clientAddress string
}

// addHost connects a new namespace to the bridges of site and of the clients. site and number count from 1.
func (n *network) addHost(site, number int) host {
	holder := exec.Command("sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	n.requireSuccess(holder.Start())
	h := host{holder.Process.Pid, fmt.Sprintf("10.1.%d.%d", site, number), fmt.Sprintf("10.2.0.%d", site*20+number)}
	for device, bridge := range map[string]string{"eth0": fmt.Sprint("site", site), "eth1": "clients"} {
		n.runShell(0, "ip link add name %[1]s mtu %[5]d type veth peer name %[2]s mtu %[5]d netns %[3]d; ip link set %[1]s master %[4]s up",
			fmt.Sprintf("%s-%d-%d", device, site, number), device, h.pid, bridge, mtu)
	}
	n.runShell(h.pid, `ip link set lo up; ip address add %s/24 dev eth0; ip address add %s/24 dev eth1
		ip link set eth0 up; ip link set eth1 up; ip route add default via 10.1.%d.254`, h.nodeAddress, h.clientAddress, site)
	return h
}

// limitSite limits what site receives from both others together, with a drop-tail queue of 50 ms.
func (n *network) limitSite(site, megabitsPerSecond int) {
	n.runShell(0, "tc qdisc replace dev site%d root tbf rate %dmbit burst 32k latency 50ms", site, megabitsPerSecond)
}
