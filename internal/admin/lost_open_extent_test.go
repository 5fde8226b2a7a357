package admin_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
)

// removeOpenExtent writes key, and destroys and removes every drive of its extent before the seal.
func (f *fixture) removeOpenExtent(key string) {
	call(f, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"extent_max_age": "1h", "collection_interval": "2s", "epoch_interval": "2s"}})
	time.Sleep(10 * time.Second)
	f.NewS3Client(0).Put(key, 1, 300_000)
	shards, nodes := f.listShards(key), call(f, adminapi.ListNodes, adminapi.Empty{}).Nodes
	f.Kill(f.ListNodes()...)
	request := adminapi.RemoveRequest{AcceptDataLoss: true}
	for _, shard := range shards {
		node := nodes[slices.IndexFunc(nodes, func(node adminapi.Node) bool { return node.Name == shard.Node })]
		for _, drive := range node.Drives {
			if strings.HasPrefix(shard.Path, drive.Path+"/") {
				request.Targets = append(request.Targets, drive.ID)
			}
		}
		for _, drive := range f.Disks(slices.Index(f.listNames(f.ListNodes()...), shard.Node)).Drives {
			if strings.HasPrefix(shard.Path, drive.Path()+"/") {
				drive.RemoveAll()
			}
		}
	}
	f.Start(f.ListNodes()...)
	time.Sleep(20 * time.Second)
	call(f, adminapi.Remove, request)
	call(f, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"extent_max_age": "2s"}}) // An open extent delays collection.
	time.Sleep(20 * time.Second)
}

func TestLostOpenExtentIsReportedUntilItsObjectsAreReplaced(t *testing.T) {
	runCluster(t, testcluster.Options{}, func(f *fixture) {
		f.removeOpenExtent("photo")
		faults := call(f, adminapi.ListDamaged, adminapi.Empty{}).Objects
		if !slices.ContainsFunc(faults, func(fault adminapi.ObjectFault) bool { return fault.Key == "photo" }) {
			f.t.Fatalf("the damaged objects are %+v, expected photo", faults)
		}
		for _, fault := range faults {
			if fault.Key != "photo" {
				f.NewS3Client(0).Put(fault.Key, 2, 10)
			}
		}
		f.waitForFinding("DATA_UNRECOVERABLE")
		f.NewS3Client(0).Put("photo", 2, 10)
		f.waitForStatus("no critical finding", func(status adminapi.Status) bool { return status.Health != adminapi.SeverityCritical })
	})
}
