package pebblestore

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tristore/tristore/test/storedamage"
)

var damageSeedCount = flag.Int("damage.seed-count", 4, "number of seeds of TestStoreWithDamagedFilesHasNoMissingRow")

// recordVersions writes rows in every way, in several runs, and returns the files at intervals. Each run
// starts from a random earlier version, so the same file name can belong to different histories.
func (i *storeImage) recordVersions(random *rand.Rand) (versions []storedamage.Image) {
	const runCount, versionsPerRun = 3, 4
	for range runCount {
		opened, err := i.open(i.disk)
		i.requireNoError(err)
		rowCount, err := countRows(opened)
		i.requireNoError(err)
		for range versionsPerRun {
			for range 1 + random.IntN(6) {
				i.requireNoError(writeRow(opened, rowCount, writeMethod(random.IntN(1+random.IntN(int(writeMethodCount))))))
				rowCount++
			}
			synctest.Wait()
			files, err := storedamage.Read(i.disk, testDatabasePath)
			i.requireNoError(err)
			versions = append(versions, files)
		}
		i.requireNoError(opened.Close())
		i.requireNoError(versions[random.IntN(len(versions))].Write(i.disk, testDatabasePath))
	}
	return versions
}

func TestStoreWithDamagedFilesHasNoMissingRow(t *testing.T) {
	const variantCount = 100
	for seed := range uint64(*damageSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				image, random := newStoreImage(t), rand.New(rand.NewPCG(seed, 0))
				versions := image.recordVersions(random)
				for range variantCount {
					current := 1 + random.IntN(len(versions)-1)
					files, changes := storedamage.Damage(random, versions[current], versions[:current], "")
					image.requireNoError(files.Write(image.disk, testDatabasePath))
					err := image.checkRows()
					if err != nil && !errors.Is(err, errMissingRow) { // The node opens a failed store again.
						err = image.checkRows()
					}
					if err != nil {
						t.Errorf("%s: %v", changes, err)
					}
				}
			})
		})
	}
}

func (i *storeImage) checkRows() error {
	opened, err := i.open(i.disk)
	if err != nil {
		return err
	}
	_, err = countRows(opened)
	opened.waitForTableStatistics()
	return errors.Join(err, opened.Err(), opened.Close())
}

// Concurrent commits reach the WAL in another order than the one in which they began.
func TestPowerLossDuringConcurrentCommitsIsNeverTakenForCorruption(t *testing.T) {
	const writerCount, rowsPerWriter = 6, 40
	image := newStoreImage(t)
	recorder := &crashRecorder{FS: image.disk, t: t, current: crashedDisk{disk: image.disk}, random: rand.New(rand.NewPCG(1, 1))}
	opened, err := image.open(injectErrors(recorder, recorder.recordOperation))
	image.requireNoError(err)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for index := range rowsPerWriter {
				method := writeMethod(index % 2)
				if index%13 == writer {
					method = ingestDirectly
				}
				if err := writeRow(opened, writer*rowsPerWriter+index, method); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	image.requireNoError(opened.Close())
	for _, crash := range append(recorder.crashes, recorder.current) {
		opened, err := image.open(crash.disk)
		image.requireNoError(err)
		image.requireNoError(opened.Close())
		if opened.id != image.storeID {
			t.Fatalf("store %x opened, expected store %x", opened.id, image.storeID)
		}
	}
}
