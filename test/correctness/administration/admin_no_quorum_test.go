package administration

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestStatusRecommendsAttestationForFiveRestartedVoters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		f.Kill(f.ListSite(0)...)
		time.Sleep(fixture.MaxLostWrites)
		f.PutObjects(1, "photo", 1)
		f.Kill(f.ListNodes()...)
		for wipedCount, remedy := range []string{"attest site2-node2 site2-node3 site3-node1 site3-node2 site3-node3 --confirm", "recover"} {
			f.WipeIndexDisks(f.ListSite(1)[wipedCount])
			f.Start(slices.Concat(f.ListSite(1), f.ListSite(2))...)
			time.Sleep(fixture.MaxLostWrites)
			_, err := adminapi.GetStatus.Call(t.Context(), f.NewAdminClient(f.ListNodes()...), adminapi.Empty{})
			if err == nil || !strings.Contains(err.Error(), "tristore admin "+remedy) {
				t.Fatalf("with %d replicas, the status gave error %v, expected the remedy %q", 5-wipedCount, err, remedy)
			}
		}
	})
}
