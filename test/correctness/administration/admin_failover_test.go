package administration

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

func TestChangeSucceedsWhileTheFirstAdminListenerIsPaused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2})
		pausedID := f.ListNodeIDs(0)[0]
		f.Network.Pause(pausedID)
		defer f.Network.Resume(pausedID)
		client := f.NewAdminClient(0, 1)
		client.HTTP.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != f.Config.Nodes[0].AdminAddress {
				return f.Dial(ctx, network, address)
			}
			unread, _ := net.Pipe() // The kernel accepts the connections of a paused process.
			return unread, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := adminapi.ChangeSettings.Call(ctx, client, adminapi.Settings{Values: map[string]string{"scrub_period": "100h"}})
		fixture.RequireNoError(t, err)
	})
}
