package drive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tristore/tristore/internal/drive/drivefs"
)

func TestWitnessFileRevealsThatItIsACopy(t *testing.T) {
	const storeID = 7
	name, original, copied := formatWitnessFileName(storeID), drivefs.OS(t.TempDir()), drivefs.OS(t.TempDir())
	if err := writeWitnessRecord(original, name, []byte("counter")); err != nil {
		t.Fatal(err)
	}
	if original.ReadBirthTime(name) == 0 {
		t.Skipf("the filesystem of %s reports no birth time", original)
	}
	// Birth times have the resolution of the kernel's tick.
	for copied.ReadBirthTime(name) <= original.ReadBirthTime(name) {
		_ = os.Remove(filepath.Join(copied.Path(), name))
		if err := os.CopyFS(copied.Path(), os.DirFS(original.Path())); err != nil {
			t.Fatal(err)
		}
	}
	for filesystem, expected := range map[drivefs.OS]bool{original: false, copied: true} {
		var actual []bool
		witness := StoreWitness{Directories: []drivefs.FS{filesystem}}
		witness.ReadRecords(storeID, func(_ []byte, isCopy bool) { actual = append(actual, isCopy) })
		if len(actual) != 1 || actual[0] != expected {
			t.Errorf("the records in %s are copies: %v, expected %t", filesystem, actual, expected)
		}
	}
}
