package keyspan

import (
	"bytes"
	"testing"
)

// sortedKeys includes the empty key, keys that are prefixes of others, and the lowest and highest byte.
var sortedKeys = [][]byte{{}, {0}, {0, 0}, {0, 0xff}, {0, 0xff, 1}, {1}, {1, 0}, {2}, {0xff}, {0xff, 0xff}}

func TestOperationsMatchThoseOnSetsOfKeys(t *testing.T) {
	spans := map[uint]Span{} // Bit i of a map key is set if the span has sortedKeys[i].
	for start, startKey := range sortedKeys {
		spans[1<<len(sortedKeys)-1<<start] = Span{Start: startKey}
		for end := start + 1; end < len(sortedKeys); end++ {
			spans[1<<end-1<<start] = Span{Start: startKey, End: sortedKeys[end]}
		}
	}
	for firstBits, first := range spans {
		for secondBits, second := range spans {
			commonBits := firstBits & secondBits
			if actual := first.Overlaps(second); actual != (commonBits != 0) {
				t.Fatalf("Overlaps of %x and %x is %v", first, second, actual)
			}
			for i, key := range sortedKeys {
				if actual := first.Intersect(second).Contains(key); actual != (commonBits>>i&1 == 1) {
					t.Fatalf("Contains(%x) of the intersection of %x and %x is %v", key, first, second, actual)
				}
			}
		}
	}
}

func TestPrefixEndBoundsExactlyTheKeysWithThePrefix(t *testing.T) {
	for _, prefix := range sortedKeys {
		span := Span{Start: prefix, End: PrefixEnd(prefix)}
		for _, key := range sortedKeys {
			if actual := span.Contains(key); actual != bytes.HasPrefix(key, prefix) {
				t.Errorf("Contains(%x) of %x is %v", key, span, actual)
			}
		}
	}
}
