package rangestate

import (
	"testing"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
)

func TestReadSetIsAffectedByItsKeysAndByMutationsOfTheRange(t *testing.T) {
	var set ReadSet
	for _, name := range []string{"z", "a"} {
		set.Add(&indexpb.Read{Kind: indexpb.Read_GET, Key: indexkey.Encode(1, name)})
	}
	set.Add(&indexpb.Read{Kind: indexpb.Read_LIST_OBJECTS, Prefix: indexkey.Encode(1, "m/"), Key: indexkey.Encode(1, "m/5")})
	unrelated := &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Key: indexkey.Encode(2, "a"), Sequence: 1}
	for kindNumber := range indexpb.Mutation_Kind_name {
		kind := indexpb.Mutation_Kind(kindNumber)
		for name, isRead := range map[string]bool{"a": true, "aa": false, "m/4": false, "m/5": true, "m/9": true, "m0": false, "z": true} {
			command := EncodeCommand(1, 1, unrelated, &indexpb.Mutation{Kind: kind, Key: indexkey.Encode(1, name), Sequence: 2})
			expected := kind != indexpb.Mutation_ADVANCE_TIME && kind != indexpb.Mutation_TRIM_OUTBOX && (isRead || !kind.HasIdentity() || kind == indexpb.Mutation_UNSPECIFIED)
			if actual := set.IsAffectedBy(command); actual != expected {
				t.Errorf("IsAffectedBy(%v of %q) = %v, expected %v", kind, name, actual, expected)
			}
			if !set.IsAffectedBy(command[:len(command)-1]) {
				t.Errorf("IsAffectedBy(truncated %v of %q) = false, expected true", kind, name)
			}
		}
	}
}

func TestUnionIsAffectedByTheKeysOfAllSetsAndChangesNone(t *testing.T) {
	var first, second, third ReadSet
	first.Add(&indexpb.Read{Kind: indexpb.Read_GET, Key: indexkey.Encode(1, "z")})
	second.Add(&indexpb.Read{Kind: indexpb.Read_GET, Key: indexkey.Encode(1, "a")})
	third.Add(&indexpb.Read{Kind: indexpb.Read_LIST_OBJECTS, Prefix: indexkey.Encode(1, "m/"), Key: indexkey.Encode(1, "m/")})
	union := first.Union([]replication.ReadSet{&second, &third})
	for name, expected := range map[string]bool{"a": true, "b": false, "m/1": true, "z": true} {
		command := EncodeCommand(1, 1, &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Key: indexkey.Encode(1, name), Sequence: 1})
		if actual := union.IsAffectedBy(command); actual != expected {
			t.Errorf("union.IsAffectedBy(PUT of %q) = %v, expected %v", name, actual, expected)
		}
		if actual := first.IsAffectedBy(command); actual != (name == "z") {
			t.Errorf("first.IsAffectedBy(PUT of %q) = %v, expected %v", name, actual, !actual)
		}
	}
}
