package testcluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/history"
)

func TestObjectSurvivesEveryKindOfRestart(t *testing.T) {
	for name, stop := range map[string]func(*Cluster, ...int){
		"crash": (*Cluster).Crash, "kill": (*Cluster).Kill, "shutdown": (*Cluster).Shutdown,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := New(t, Options{Seed: 1, SiteRTT: 20 * time.Millisecond})
				written := c.NewS3Client(0).Put("photo.jpg", 7, 160_000)
				if written.Outcome != history.OK {
					t.Fatal(written.Err)
				}
				stop(c, c.ListNodes()...)
				c.Start(c.ListNodes()...)
				c.WaitUntilReady()
				if read := c.NewS3Client(1).Get("photo.jpg"); read.Outcome != history.OK || read.Version != written.Version {
					t.Fatalf("read %+v, expected version %+v", read, written.Version)
				}
			})
		})
	}
}
