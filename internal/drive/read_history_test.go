package drive

import "testing"

func TestOnlyARepeatedReadUsesThePageCache(t *testing.T) {
	history, key := new(readHistory), fileKey{extentID: 7, slot: 1}
	if history.recordRead(key, 5) || !history.recordRead(key, 5) {
		t.Error("expected the second read of a range to be repeated, and not the first")
	}
	if history.recordRead(key, 6) || history.recordRead(fileKey{extentID: 7, slot: 2}, 5) {
		t.Error("the first read of another block or slot counts as repeated")
	}
}
