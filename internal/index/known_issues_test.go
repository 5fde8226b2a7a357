package index_test

import (
	"testing"

	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/test/knownissue"
)

// The other replicas refuse the PUT, so the acknowledged object exists only on the leader.
func TestLeaderWithAWrongRowAcknowledgesNoConditionalPut(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.Issue{Symptom: `the conditional PUT of an existing key succeeded`})
	runFixture(t, indextest.Options{}, func(f *fixture) {
		f.put("key", 1)
		for _, span := range rangestate.GetRowSpans(indexkey.Span{}) {
			f.expectSuccess(f.Server(f.locate("key").LeaderNodeId).Host().InjectRowLoss(span))
		}
		if _, err := f.client.Put(f.ctx, makeKey("key"), epoch, makeObject(2), index.Conditions{IfAbsent: true}); err == nil {
			f.t.Error("the conditional PUT of an existing key succeeded")
		}
	})
}
