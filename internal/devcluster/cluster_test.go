package devcluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestDirectoryWithRootKeyGetsAPermitOnlyWithoutACluster(t *testing.T) {
	for name, test := range map[string]struct {
		hasConfig, hasMountPoint, expected bool
	}{
		"only the security directory": {expected: true},
		"no directory of a node":      {hasConfig: true, expected: true},
		"a bare mount point":          {hasConfig: true, hasMountPoint: true},
	} {
		c := &Cluster{directory: t.TempDir()}
		if err := c.prepareDirectory(); err != nil {
			t.Fatal(err)
		}
		err := c.Config.GetCreationPermit().Consume()
		if !test.hasConfig {
			err = errors.Join(err, os.Remove(c.ConfigPath()))
		}
		if test.hasMountPoint {
			err = errors.Join(err, os.Mkdir(filepath.Dir(c.Config.Nodes[0].Drives[0]), 0o700))
		}
		if err := errors.Join(err, c.prepareDirectory()); err != nil {
			t.Fatal(err)
		}
		if actual := c.Config.GetCreationPermit().IsValid(); actual != test.expected {
			t.Errorf("%s: IsValid is %t, expected %t", name, actual, test.expected)
		}
	}
}
