//go:build haproxy

package loadbalancer

import (
	"encoding/csv"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/test/harness"
	"github.com/tristore/tristore/test/harness/poll"
)

const (
	firstPort    = 21000
	nodesPerSite = 4
	waitTimeout  = time.Minute
)

// balancedCluster is a cluster with the HAProxy of its first site.
type balancedCluster struct {
	*harness.Cluster
	t                    *testing.T
	endpoint, socketPath string
}

func startBalancedCluster(t *testing.T) *balancedCluster {
	layout := devcluster.Layout{NodesPerSite: nodesPerSite, SiteRTT: new(20 * time.Millisecond)}
	started, err := harness.StartWithOptions(t.Context(), harness.Options{Options: devcluster.Options{Layout: layout}, LowestPort: firstPort, UsesHTTPS: true})
	c := &balancedCluster{Cluster: started, t: t}
	c.requireSuccess(err)
	t.Cleanup(func() { c.requireSuccess(c.Close()) })
	basePort, release, err := harness.ReservePorts(firstPort)
	c.requireSuccess(err)
	t.Cleanup(release)
	address := fmt.Sprintf("127.0.0.1:%d", basePort+1)
	c.endpoint = "https://" + address

	proxy := harness.HAProxy{TemplatePath: "../../deploy/haproxy.cfg", Directory: t.TempDir(), Site: c.Nodes[0].Site, Address: address, Log: t.Output()}
	c.socketPath = proxy.SocketPath()
	stop, err := proxy.Start(c.Config)
	c.requireSuccess(err)
	t.Cleanup(stop)
	c.waitForRotation(c.listNames(0, 1, 2))
	return c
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
	c.requireSuccess(poll.Retry(waitTimeout, 50*time.Millisecond, func() error {
		statuses, err := c.readStatistic("status")
		actual := slices.DeleteFunc(c.listNames(0, 1, 2), func(name string) bool { return !strings.HasPrefix(statuses[name], "UP") })
		if slices.Equal(actual, expected) {
			return nil
		}
		return fmt.Errorf("HAProxy reports %v and error %w, expected %v to be up", statuses, err, expected)
	}))
}
