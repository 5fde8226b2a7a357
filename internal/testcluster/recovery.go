package testcluster

import (
	"context"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/metadatarecovery/restore"
	"github.com/tristore/tristore/internal/rpc"
)

// NewRecoveryClient returns the client behind `tristore admin recover`. The caller closes it.
func (c *Cluster) NewRecoveryClient() *restore.Client {
	dial := func(ctx context.Context, address string) (net.Conn, error) { return c.Dial(ctx, "", address) }
	client, err := restore.NewClient(c.Config.BuildMapNodes(), rpc.Config{Dial: dial}, c.options.Log)
	if err != nil {
		c.t.Fatal(err)
	}
	return client
}

// WipeIndexDisks crashes nodes, and gives them empty index filesystems.
func (c *Cluster) WipeIndexDisks(indexes ...int) {
	c.Crash(indexes...)
	for _, index := range indexes {
		c.ReplaceDisks(index, Disks{Index: vfs.NewCrashableMem()})
	}
}
