package object

import "testing"

func TestUploadIDOfAnotherVersionIsRefused(t *testing.T) {
	for version, isAccepted := range map[string]bool{"0": true, "1": false, "f": false} {
		text := "18f0123456789abc" + version + "1" + "0123456789abcdef012345"
		if actual := parseUploadID(text) != nil; actual != isAccepted {
			t.Errorf("upload ID %s is accepted: %t, expected %t", text, actual, isAccepted)
		}
	}
}
