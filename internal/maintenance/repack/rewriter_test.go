package repack

import (
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/extent/format"
)

func TestMergedRecordMatchesOnlyItsSourcesInOrder(t *testing.T) {
	record := &outputRecord{Owner: format.Owner{Key: "photo"}}
	for _, piece := range []string{"abc", "def"} {
		checksums := format.ComputeChecksums([]byte(piece))
		record.sources = append(record.sources, &clusterpb.Locator{Length: uint32(len(piece)), ChecksumSeed: checksums.Seed})
		record.checksums = append(record.checksums, checksums)
	}
	for data, expected := range map[string]bool{"abcdef": true, "defabc": false, "abcdeg": false, "abcde": false, "abcdefg": false} {
		if actual := record.matches(record.Owner, []byte(data)); actual != expected {
			t.Errorf("the result for %q is %v, expected %v", data, actual, expected)
		}
	}
	if record.matches(format.Owner{Key: "other"}, []byte("abcdef")) {
		t.Error("the record of another key matches")
	}
}
