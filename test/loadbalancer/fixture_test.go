//go:build haproxy

package loadbalancer

import (
	"encoding/csv"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/fixture"
	"github.com/tristore/tristore/test/harness"
)

const (
	firstPort    = 21000
	nodesPerSite = 4
	waitTimeout  = time.Minute
)

// balancedCluster is a cluster with the HAProxy of its first site.
type balancedCluster struct {
	*fixture.Cluster
	t                    *testing.T
	endpoint, socketPath string
}

func startBalancedCluster(t *testing.T) *balancedCluster {
	started, err := fixture.StartFromPort(firstPort, devcluster.Layout{NodesPerSite: nodesPerSite, SiteRTT: new(20 * time.Millisecond)}, true)
	directory := t.TempDir()
	c := &balancedCluster{Cluster: started, t: t, socketPath: filepath.Join(directory, "socket")}
	c.requireSuccess(err)
	t.Cleanup(func() { c.requireSuccess(c.Close()) })
	basePort, release, err := harness.ReservePorts(firstPort)
	c.requireSuccess(err)
	t.Cleanup(release)
	address := fmt.Sprintf("127.0.0.1:%d", basePort+1)
	c.endpoint = "https://" + address

	configPath := filepath.Join(directory, "haproxy.cfg")
	c.requireSuccess(os.WriteFile(configPath, []byte(c.localizeConfig(address)), 0o600))
	command := exec.Command("haproxy", "-db", "-n", "1000", "-f", configPath)
	command.Dir = directory
	command.Stdout = t.Output()
	command.Stderr = command.Stdout
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.requireSuccess(command.Start())
	t.Cleanup(func() {
		c.requireSuccess(command.Process.Kill())
		_ = command.Wait() // reports the signal
	})
	c.waitForRotation(c.listNames(0, 1, 2))
	return c
}

// localizeConfig returns deploy/haproxy.cfg with the names, addresses and files of the test, and no other change.
func (c *balancedCluster) localizeConfig(address string) string {
	content, err := os.ReadFile("../../deploy/haproxy.cfg")
	c.requireSuccess(err)
	// HAProxy looks for the key beside the certificate.
	c.requireSuccess(os.Link(c.Config.S3.KeyFile, c.CertificateFile+".key"))
	text := string(content)
	for original, replacement := range map[string]string{
		"user haproxy":                       "stats socket " + c.socketPath,
		"bind :443":                          "bind " + address,
		"/etc/haproxy/s3.pem":                c.CertificateFile,
		"/etc/ssl/certs/ca-certificates.crt": c.CertificateFile,
		"verifyhost s3.example.com":          `verifyhost "tristore test"`,
	} {
		if !strings.Contains(text, original) {
			c.t.Fatalf("deploy/haproxy.cfg lacks %q", original)
		}
		text = strings.ReplaceAll(text, original, replacement)
	}
	gateways := c.listGateways(0, 1, 2)
	serverPattern := regexp.MustCompile(`(?m)^\s*server \S+ \S+( port \d+)?`)
	if actual := len(serverPattern.FindAllString(text, -1)); actual != len(gateways) {
		c.t.Fatalf("deploy/haproxy.cfg has %d servers, expected %d", actual, len(gateways))
	}
	return serverPattern.ReplaceAllStringFunc(text, func(string) string {
		gateway := gateways[0]
		gateways = gateways[1:]
		return fmt.Sprintf("server %s %s port %s", gateway.Name, c.parseURL(gateway.Endpoint).Host, c.parseURL(gateway.AdminEndpoint).Port())
	})
}

func (c *balancedCluster) parseURL(text string) *url.URL {
	parsed, err := url.Parse(text)
	c.requireSuccess(err)
	return parsed
}

func (c *balancedCluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *balancedCluster) listGateways(sites ...int) (gateways []devcluster.NodeDescription) {
	for _, site := range sites {
		for index := site; index < len(c.Nodes); index += cluster.SiteCount {
			gateways = append(gateways, c.Nodes[index])
		}
	}
	return gateways
}

func (c *balancedCluster) listNames(sites ...int) (names []string) {
	for _, gateway := range c.listGateways(sites...) {
		names = append(names, gateway.Name)
	}
	return names
}

// readStatistic returns one column of HAProxy's statistics, by gateway name.
func (c *balancedCluster) readStatistic(column string) (map[string]string, error) {
	connection, err := net.Dial("unix", c.socketPath)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if _, err := fmt.Fprintln(connection, "show stat gateways 4 -1"); err != nil {
		return nil, err
	}
	reader := csv.NewReader(connection)
	header, err := reader.Read()
	if err != nil {
		return nil, err
	}
	rows, err := reader.ReadAll()
	values := map[string]string{}
	for _, row := range rows {
		values[row[slices.Index(header, "svname")]] = row[slices.Index(header, column)]
	}
	return values, err
}

// waitForRotation returns once exactly the expected gateways are up for HAProxy.
func (c *balancedCluster) waitForRotation(expected []string) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(50 * time.Millisecond) {
		statuses, err := c.readStatistic("status")
		actual := slices.DeleteFunc(c.listNames(0, 1, 2), func(name string) bool { return !strings.HasPrefix(statuses[name], "UP") })
		if slices.Equal(actual, expected) {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("HAProxy reports %v and error %v, expected %v to be up", statuses, err, expected)
		}
	}
}
