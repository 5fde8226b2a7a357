package replicationtest

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
)

// GetRack returns the rack of a node within its site. Nodes 1 and 10 share one, and so do 4 and 13, and so on.
func GetRack(nodeID uint32) int { return int(nodeID-1) % VoterCount / siteCount }

// listNodes describes each node as a storage machine. The first VoterCount have the index role too.
func (c *Cluster) listNodes() (nodes []*clusterpb.Node) {
	for _, nodeID := range c.ListNodeIDs() {
		nodes = append(nodes, &clusterpb.Node{
			Id: nodeID, Site: uint32(GetSite(nodeID)), Rack: strconv.Itoa(GetRack(nodeID)), Machine: fmt.Sprint(nodeID),
			Roles: &clusterpb.Roles{Storage: true, Index: nodeID <= VoterCount},
		})
	}
	return nodes
}

// resumptionFiles implements nodewitness.ResumptionStore with the names of empty files on the node's disk.
type resumptionFiles struct{ disk *vfs.MemFS }

func formatResumptionPrefix(storeID uint64) string { return fmt.Sprintf("resumption.%x.", storeID) }

func (f resumptionFiles) ReadResumption(storeID uint64) (highestRunNumber uint64, err error) {
	names, err := f.disk.List("")
	for _, name := range names {
		if suffix, isFound := strings.CutPrefix(name, formatResumptionPrefix(storeID)); isFound {
			runNumber, parseError := strconv.ParseUint(suffix, 10, 64)
			highestRunNumber, err = max(highestRunNumber, runNumber), errors.Join(err, parseError)
		}
	}
	return highestRunNumber, err
}

func (f resumptionFiles) WriteResumption(storeID, runNumber uint64) error {
	file, err := f.disk.Create(fmt.Sprint(formatResumptionPrefix(storeID), runNumber), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	directory, err := f.disk.OpenDir("")
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(file.Sync(), file.Close(), directory.Sync(), directory.Close())
}
