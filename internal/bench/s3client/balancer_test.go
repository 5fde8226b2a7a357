package s3client

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestChoiceAvoidsStalledAndEjectedEndpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := New(Config{Endpoints: []string{"http://a", "http://b", "http://c"}, Timeout: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		expectChoices := func(expected ...string) {
			t.Helper()
			chosen := map[string]bool{}
			for range 1000 {
				chosen[client.chooseEndpoint().host] = true
			}
			if actual := slices.Sorted(maps.Keys(chosen)); !slices.Equal(actual, expected) {
				t.Errorf("chose %v, expected %v", actual, expected)
			}
		}
		a, b, c := client.endpoints[0], client.endpoints[1], client.endpoints[2]
		for _, busy := range []*endpoint{a, a, b, b, b, c, c} {
			busy.beginRequest(time.Now())
		}
		time.Sleep(2 * stallTimeout)
		b.endRequest()
		expectChoices("b")
		b.ejected.Store(true)
		expectChoices("a", "c")
		a.ejected.Store(true)
		c.ejected.Store(true)
		expectChoices("a", "b", "c")
	})
}
