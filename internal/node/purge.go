package node

import (
	"github.com/tristore/tristore/internal/maintenance/purge"
	"github.com/tristore/tristore/internal/replication"
)

// startPurges requires the index store and the admin service, which surveys the other stores.
func (n *Node) startPurges(removeScratchDirectory func() error) {
	findHost := func() *replication.Host {
		if server := n.IndexServer(); server != nil {
			return server.Host()
		}
		return nil
	}
	n.addCloser(purge.Start(purge.Config{
		Source: n.Control, Table: n.Control, Clock: n.Control, FindHost: findHost, Surveyor: n.adminService, Reports: &n.erasureReports, Logger: n.logger,
		RemoveScratchDirectory: removeScratchDirectory,
	}).Close)
}

func (n *Node) startControlPurges() {
	findHost := func() *replication.Host {
		if server := n.ControlServer(); server != nil {
			return server.Host()
		}
		return nil
	}
	n.addCloser(purge.Start(purge.Config{
		Source: n.Control, Clock: n.Control, IsControlStore: true, FindHost: findHost, Reports: &n.erasureReports, Logger: n.logger,
	}).Close)
}
