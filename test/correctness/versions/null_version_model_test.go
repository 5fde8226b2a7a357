package versions

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/apimodel"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestNullVersionsTagsAndDateConditionsAreLinearizable(t *testing.T) {
	t.Parallel()
	for name, isSuspended := range map[string]bool{"unversioned": false, "suspended": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkNullVersionWorkload(t, isSuspended) })
		})
	}
}

func checkNullVersionWorkload(t *testing.T, isSuspended bool) {
	f := fixture.New(t, testcluster.Options{Seed: 1})
	config := apimodel.Config{
		Region: f.Config.Region, AccessKey: f.RootKey.AccessKey, SecretKey: f.RootKey.SecretKey, Dial: f.Dial,
		Timeout: 30 * time.Second, MeanInterval: 200 * time.Millisecond, Seed: 1,
	}
	for _, member := range f.Config.Nodes {
		config.Endpoints = append(config.Endpoints, "http://"+member.S3Address)
	}
	workload := apimodel.New(config)
	nullVersions, err := workload.NewNullVersionWorkload(isSuspended)
	fixture.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() { nullVersions.Run(ctx) })
	for range 2 {
		time.Sleep(20 * time.Second)
		leaderIndex, _ := f.FindLeader(node.IndexStoreDirectory)
		f.Network.Pause(f.ListNodeIDs(leaderIndex)[0])
		time.Sleep(3 * time.Second)
		f.Network.Resume(f.ListNodeIDs(leaderIndex)[0])
	}
	time.Sleep(20 * time.Second)
	cancel()
	load.Wait()
	fixture.RequireNoError(t, workload.Check())
	for _, outcome := range []string{"null-put 200", "null-put 412", "null-copy 200", "null-copy 412", "null-tag 200", "null-delete 204"} {
		if workload.ResponseCounts()[outcome] == 0 {
			t.Errorf("the responses %v lack %q", workload.ResponseCounts(), outcome)
		}
	}
}
