package testcluster

import (
	"cmp"
	"context"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/rpc"
)

// NewRecoveryClient returns the client behind `tristore admin recover`. The caller closes it.
func (c *Cluster) NewRecoveryClient() *recovery.Client {
	dial := func(ctx context.Context, address string) (net.Conn, error) { return c.Dial(ctx, "", address) }
	client, err := recovery.NewClient(c.Config.BuildMapNodes(), rpc.Config{Dial: dial}, c.options.Log)
	if err != nil {
		c.t.Fatal(err)
	}
	client.MasterKey = c.GetMasterKey()
	return client
}

// WipeIndexDisks crashes nodes, and gives them empty index filesystems.
func (c *Cluster) WipeIndexDisks(indexes ...int) {
	c.Crash(indexes...)
	for _, index := range indexes {
		c.ReplaceDisks(index, Disks{Index: vfs.NewCrashableMem()})
	}
}

// WriteRootKey replaces root-key.json on every node, and the key of new clients.
func (c *Cluster) WriteRootKey(key config.RootKey) {
	c.RootKey = key
	c.WriteRootKeyFile(key)
}

// WriteRootKeyFile replaces root-key.json on every node. Clients keep using RootKey.
func (c *Cluster) WriteRootKeyFile(key config.RootKey) { c.writtenRootKey.Store(&key) }

func (c *Cluster) makeRootKeyLoader(keyAtStart config.RootKey) func() (config.RootKey, error) {
	return func() (config.RootKey, error) { return *cmp.Or(c.writtenRootKey.Load(), &keyAtStart), nil }
}
