// Package faults tests clusters of real processes under load while nodes, links, drives and clocks fail.
//
// Every test records what its clients sent and received, reads all keys back, and checks the record
// with package history. The build tag "processes" runs the short versions; journal/fault-evidence.md has the commands of the
// full-size ones.
package faults

import (
	"flag"
	"os"
	"testing"

	"github.com/tristore/tristore/test/fixture"
	"github.com/tristore/tristore/test/harness"
)

var (
	fullSize           = flag.Bool("faults.full", false, "run the scenarios at full size, and check P4 from the first instant of each outage")
	scheduleCount      = flag.Int("faults.schedules", 0, "number of random fault schedules to run")
	firstSeed          = flag.Uint64("faults.seed", 1, "seed of the first random fault schedule")
	keepsVoters        = flag.Bool("faults.keep-voters", false, "run the schedules with the default voter_replacement_delay, so that stopped voters return before their replacement")
	cellCount          = flag.Int("faults.cells", 1, "number of index cells; with 2, index-only nodes are added and ranges move between cells")
	groupWidth         = flag.Int("faults.width", 12, "shards of each placement group: 12, 24 or 36, for the 6+6, 12+12 or 18+18 code")
	repackWidth        = flag.Int("faults.repack-width", 0, "shards of the wide groups for repacked extents: 63, 96 or 144 (default: none)")
	previousExecutable = flag.String("faults.previous-executable", "", "absolute path of the previous release's binary, for the upgrade test")
	workDirectory      = flag.String("faults.directory", "", "parent of the clusters' directories, in which those of failed tests are kept (default: a temporary directory)")
)

// executable is the tristore binary.
var executable string

func TestMain(m *testing.M) {
	flag.StringVar(&executable, "faults.executable", "", "absolute path of the tristore binary (default: a build of the working tree)")
	flag.Parse()
	if executable == "" && fixture.UsesProcesses {
		directory, err := os.MkdirTemp("", "tristore-faults-")
		if err == nil {
			defer os.RemoveAll(directory)
			executable, err = harness.BuildExecutable(directory)
		}
		if err != nil {
			panic(err)
		}
	}
	m.Run()
}

// chooseSize returns full with -faults.full, and otherwise short.
func chooseSize[T any](short, full T) T {
	if *fullSize {
		return full
	}
	return short
}
