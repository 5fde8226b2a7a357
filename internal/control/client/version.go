package client

import (
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control"
	"github.com/tristore/tristore/internal/release"
)

// CheckVersion returns an error that wraps control.ErrUnsupportedVersion if the control leader, the cached map or
// the local control replica shows a cluster version at which this binary cannot run.
func (c *Client) CheckVersion() error {
	if err := c.Refusal(); errors.Is(err, control.ErrUnsupportedVersion) {
		return err
	}
	return control.CheckVersion(c.getNewestMap(), c.transport.LocalIdentity().Versions)
}

// GetClusterVersion returns that of the cached map or, if it is newer, of the local control replica.
func (c *Client) GetClusterVersion() release.Version { return c.getNewestMap().ClusterVersion() }

// GetActiveMasterKey returns that of the cached map or, if it is newer, of the local control replica. It may be nil.
func (c *Client) GetActiveMasterKey() *clusterpb.MasterKey { return c.getNewestMap().MasterKey }

func (c *Client) registerVersionMetrics() {
	factory := promauto.With(c.config.Registerer)
	versions := c.transport.LocalIdentity().Versions
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "tristore_build_info", Help: "1, labeled with the node's release and the cluster versions that it supports.",
		ConstLabels: prometheus.Labels{"release": release.Name, "oldest_version": fmt.Sprint(versions.Oldest), "newest_version": fmt.Sprint(versions.Newest)},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tristore_cluster_version", Help: "The cluster version in the node's map.",
	}, func() float64 { return float64(c.Map().ClusterVersion()) })
}
