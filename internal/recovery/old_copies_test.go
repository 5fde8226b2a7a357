package recovery

import (
	"testing"

	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
	"github.com/tristore/tristore/internal/replication"
)

func TestCopiesFromBeforeVersion5AreRefusedBesideALaterCheckpoint(t *testing.T) {
	const recoveredGeneration = 1 << 32
	later := &backuppb.Manifest{Position: &backuppb.Position{Generation: 1}, HasDurableChanges: true}
	for name, test := range map[string]struct {
		generation       uint64
		otherLacksDigest bool
		manifest         *backuppb.Manifest
		isRefused        bool
	}{
		"a later checkpoint":              {1, true, later, true},
		"a later copy":                    {1, false, later, false},
		"a checkpoint of version 4":       {1, true, &backuppb.Manifest{Position: later.Position}, false},
		"a checkpoint of some keys":       {1, true, &backuppb.Manifest{Span: &backuppb.KeySpan{End: []byte("m")}, HasDurableChanges: true}, false},
		"a group that was just recovered": {recoveredGeneration, true, later, false},
	} {
		descriptor := &replication.Descriptor{Generation: test.generation}
		surveyed := surveys{
			1: {Replicas: []*recoverypb.Survivor{{GroupDescriptor: descriptor, LacksDigest: true}}},
			2: {Replicas: []*recoverypb.Survivor{{GroupDescriptor: descriptor, LacksDigest: test.otherLacksDigest}}},
		}
		err := checkLaterCheckpoints(surveyed.listSpansWithoutDigests([]*backuppb.KeySpan{{}}), []*backuppb.Manifest{test.manifest})
		if (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
