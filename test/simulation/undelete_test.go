package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/test/apimodel"
	"github.com/tristore/tristore/test/filesearch/clustersearch"
)

// TestUndeleteAndErasure restores deleted versions, deletes them again and erases them. Load, stops, partitions and
// crash points accompany the undelete and the erasure.
func TestUndeleteAndErasure(t *testing.T) { runSeeds(t, max(1, *seedCount/4), runUndeleteAndErasure) }

func runUndeleteAndErasure(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 4))
	options := drawOptions(seed, random)
	options.Settings["quarantine_period"] = "5m"
	delete(options.Settings, "erasure_period")
	options.ChangeBufferBytes = 0 // Every version must return.
	s := newSimulation(t, options)
	versions, err := s.modelWorkload.PutDeletedVersions()
	requireNoError(t, err)
	since := time.Now().Add(time.Second)
	time.Sleep(2 * time.Second) // The deletions of the setup precede since.
	requireNoError(t, versions.Delete())
	time.Sleep(cluster.MaxRecoveryPointAge)
	s.runWithFaults(random, func() {
		s.waitUntil("the versions are restored", func() error { return errors.Join(s.undeleteVersions(since), versions.CheckRestored()) })
	})

	var erasedTexts []string
	s.waitUntil("the wrapped keys are read", func() (err error) {
		running := s.cluster.Node(0)
		if running == nil {
			s.injector.runEvents(nil, time.Second)
			return errors.New("node 0 is stopped")
		}
		bucketID := running.Control.Map().FindBucket(apimodel.DeletedBucket).GetId()
		erasedTexts, err = clustersearch.ListWrappedKeys(t.Context(), running.Index, bucketID, apimodel.DeletedPrefix)
		return err
	})
	erasedTexts = append(erasedTexts, apimodel.ErasedText)
	for _, text := range erasedTexts {
		if len(s.findText(text)) == 0 {
			t.Fatalf("FAILURE: no file has the text %q of the restored versions", text)
		}
	}
	s.runWithFaults(random, func() {
		s.waitUntil("the versions are deleted", versions.Delete)
		callAdminUntilSuccess(s, adminapi.ChangeSettings, adminapi.Settings{Values: map[string]string{"quarantine_period": "3s"}})
		callAdminUntilSuccess(s, adminapi.StartErasure, adminapi.Empty{})
	})
	s.injector.endFaults()
	s.waitUntil("the erasure is complete", func() error {
		if remaining := callAdminUntilSuccess(s, adminapi.GetErasure, adminapi.Empty{}).Remaining; len(remaining) > 0 {
			return fmt.Errorf("the remaining locations are %v", remaining)
		}
		return nil
	})
	for _, text := range erasedTexts {
		if paths := s.findText(text); len(paths) > 0 {
			t.Fatalf("FAILURE: the text %q of the erased versions remains in %v", text, paths)
		}
	}
	s.verify(history.Options{RequireReadBack: true})
}

// runWithFaults calls action during load and a new schedule of faults that destroy no disk.
func (s *simulation) runWithFaults(random *rand.Rand, action func()) {
	plan := &schedule{injector: s.injector, cluster: s.cluster, random: random, suspectIndexDisks: map[int]bool{}}
	s.plan = plan
	for range 3 {
		choose(random, plan.addNodeStop, plan.addSiteStop, plan.addPartition, plan.addConnectionReset, plan.addSplit)()
		plan.addTrigger(faultPoints)
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	tasks.Go(func() { s.workload.sendRequests(faultDuration / 2) })
	tasks.Go(func() {
		s.injector.runEvents(plan.events, faultDuration)
		for ctx.Err() == nil { // Stopped nodes must restart until action returns.
			s.injector.runEvents(nil, time.Second)
		}
	})
	time.Sleep(plan.drawOffset() / 2)
	action()
}

func (s *simulation) undeleteVersions(since time.Time) error {
	_, err := s.undelete(recovery.UndeleteRequest{Bucket: apimodel.DeletedBucket, Prefix: apimodel.DeletedPrefix, Since: since})
	return err
}

func (s *simulation) findText(text string) []string {
	paths, err := clustersearch.FindText(s.cluster, text)
	requireNoError(s.t, err)
	return paths
}

// callAdminUntilSuccess tries the nodes in turn.
func callAdminUntilSuccess[Request, Response any](s *simulation, endpoint adminapi.Endpoint[Request, Response], request Request) (response Response) {
	attemptCount := 0
	s.waitUntil(fmt.Sprintf("the admin request %v succeeds", endpoint), func() (err error) {
		ctx, cancel := context.WithTimeout(s.t.Context(), 15*time.Second)
		defer cancel()
		attemptCount++
		response, err = endpoint.Call(ctx, s.cluster.NewAdminClient(attemptCount%len(s.workload.clients)), request)
		return err
	})
	return response
}
