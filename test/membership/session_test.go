package membership

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/node"
	"github.com/tristore/tristore/internal/testcluster"
)

// The other nodes are stopped, which makes the virtual hours cheap.
func TestDashboardSessionEndsAfterTwelveHours(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const servingIndex = 12
		c := testcluster.New(t, testcluster.Options{
			NodesPerSite: 5, LogLevel: slog.LevelError + 1,
			ModifyConfig: func(file *config.Cluster) { restrictToRole(&file.Nodes[servingIndex], config.RoleGateway) },
		})
		client := &http.Client{Transport: &http.Transport{DialContext: c.Dial, DisableKeepAlives: true}}
		var session struct{ Token string }
		sendRequest := func(method string) int {
			request, err := http.NewRequestWithContext(t.Context(), method, "http://"+c.Config.Nodes[servingIndex].AdminAddress+node.SessionPath, nil)
			if err != nil {
				t.Fatal(err)
			}
			if request.SetBasicAuth(c.RootKey.AccessKey, c.RootKey.SecretKey); method == http.MethodGet {
				request.Header.Set("Authorization", "Bearer "+session.Token)
			}
			response, err := client.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if method == http.MethodPost {
				if err := json.NewDecoder(response.Body).Decode(&session); err != nil {
					t.Fatal(err)
				}
			}
			return response.StatusCode
		}
		sendRequest(http.MethodPost)
		c.Kill(append(c.ListNodes()[:servingIndex], servingIndex+1, servingIndex+2)...)
		time.Sleep(12*time.Hour - time.Minute)
		if status := sendRequest(http.MethodGet); status != http.StatusOK {
			t.Errorf("the status before the expiry is %d, expected 200", status)
		}
		time.Sleep(2 * time.Minute)
		if status := sendRequest(http.MethodGet); status != http.StatusUnauthorized {
			t.Errorf("the status after the expiry is %d, expected 401", status)
		}
	})
}
