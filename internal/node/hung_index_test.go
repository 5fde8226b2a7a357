package node_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

func TestNodeStartsAndServesWithAHungIndexDrive(t *testing.T) {
	for name, isAffected := range map[string]func(errorfs.Op) bool{
		"all operations": func(errorfs.Op) bool { return true },
		"writes":         func(operation errorfs.Op) bool { return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const hungIndex = 4
				var isHung atomic.Bool
				resumed := make(chan struct{})
				c := testcluster.New(t, testcluster.Options{NodesPerSite: 3, Log: io.Discard, ModifyEnvironment: func(_ int, environment *node.Environment) {
					if isHung.Load() {
						environment.IndexFS = errorfs.Wrap(environment.IndexFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
							if isAffected(operation) {
								<-resumed
							}
							return nil
						}))
					}
				}})
				c.Kill(hungIndex)
				isHung.Store(true)
				timer := time.AfterFunc(3*time.Minute, func() { close(resumed) })
				c.Start(hungIndex)
				c.WaitUntil(c.Node(hungIndex).CheckReady)
				response := c.NewS3Client(hungIndex).Put("key", 1, 1000)
				if !timer.Stop() {
					t.Fatal("the node served only after its index drive had resumed")
				}
				close(resumed)
				if response.Status != http.StatusOK {
					t.Errorf("PUT through the node: %+v", response)
				}
				time.Sleep(5 * time.Second)
				if c.Node(hungIndex).IndexServer() == nil || c.Node(hungIndex).ControlServer() == nil {
					t.Error("a store is closed 5 s after the drive has resumed")
				}
			})
		})
	}
}
