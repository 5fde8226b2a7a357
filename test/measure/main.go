// Command measure runs the benchmarks that need a cluster of real processes, on one Linux machine. Each runs the
// binary of -executable, so two versions can be alternated, and exits with status 1 if one of its checks fails.
//
//	go build -o /tmp/tristore ./cmd/tristore
//	go run ./test/measure cost -executable /tmp/tristore -data-dir /dev/shm/cost
package main

import (
	"fmt"
	"os"

	"github.com/tristore/tristore/test/measure/aged"
	"github.com/tristore/tristore/test/measure/collection"
	"github.com/tristore/tristore/test/measure/cost"
	"github.com/tristore/tristore/test/measure/growth"
	"github.com/tristore/tristore/test/measure/operations"
	"github.com/tristore/tristore/test/measure/outage"
	"github.com/tristore/tristore/test/measure/overhead"
	"github.com/tristore/tristore/test/measure/overload"
	"github.com/tristore/tristore/test/measure/rebuild"
	"github.com/tristore/tristore/test/measure/repack"
	"github.com/tristore/tristore/test/measure/restore"
	"github.com/tristore/tristore/test/measure/scale"
	"github.com/tristore/tristore/test/measure/starved"
)

var subcommands = []struct {
	name, summary string
	run           func()
}{
	{"aged", "operations on every index range of a five-year-old bucket", aged.Main},
	{"collection", "passes of garbage collection and of the audit", collection.Main},
	{"cost", "CPU time of each role per PUT, and pauses of a leader or a site", cost.Main},
	{"growth", "rebalancing and draining under load", growth.Main},
	{"operations", "S3 operations that tristore bench does not send", operations.Main},
	{"outage", "a month without a site, with the work of its operator", outage.Main},
	{"overhead", "CPU time that encryption, a session or a webhook adds to the main job", overhead.Main},
	{"overload", "twice the capacity of one resource", overload.Main},
	{"rebuild", "a site outage during a rebuild", rebuild.Main},
	{"repack", "space and reads before and after repacking", repack.Main},
	{"restore", "metadata recovery", restore.Main},
	{"scale", "up to 1,000 processes: idle, under load and with a site killed", scale.Main},
	{"starved", "latency while a third of the processes stall", starved.Main},
}

func main() {
	for _, subcommand := range subcommands {
		if len(os.Args) > 1 && os.Args[1] == subcommand.name {
			os.Args = os.Args[1:] // The subcommand parses the remaining flags.
			subcommand.run()
			return
		}
	}
	fmt.Fprintln(os.Stderr, "Usage: measure SUBCOMMAND -executable PATH -data-dir DIRECTORY [flags]\n\nSubcommands, whose flags -h lists:")
	for _, subcommand := range subcommands {
		fmt.Fprintf(os.Stderr, "  %-11s %s\n", subcommand.name, subcommand.summary)
	}
	os.Exit(2)
}
