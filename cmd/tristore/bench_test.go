package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/history"
)

func TestBenchFlagsOverrideOnlyWhatTheyName(t *testing.T) {
	var options benchFlags
	flags := pflag.NewFlagSet("bench", pflag.ContinueOnError)
	options.registerLoadFlags(flags)
	options.registerWorkloadFlags(flags)
	err := flags.Parse(strings.Fields("--workload LIST --page-size 50 --rate 100,200:3s --duration 5s --warm-up 1s"))
	if err == nil {
		options.config.Steps, err = options.parseSteps(flags)
	}
	if err == nil {
		options.config.Workload, err = options.parseWorkload(flags)
	}
	if err != nil {
		t.Fatal(err)
	}
	expectedSteps := []bench.Step{{Rate: 100, Duration: time.Second, WarmUp: true}, {Rate: 100, Duration: 5 * time.Second}, {Rate: 200, Duration: 3 * time.Second}}
	if actual := options.config.Workload; !slices.Equal(options.config.Steps, expectedSteps) || actual.PageSize != 50 || actual.PreloadCount != 100_000 || !actual.ScanListing {
		t.Errorf("steps %+v and workload %+v, expected steps %+v and the list workload with pages of 50", options.config.Steps, actual, expectedSteps)
	}
}

func TestCheckFailsOnAViolation(t *testing.T) {
	var file bytes.Buffer
	writer, err := history.NewWriter(&file, history.Header{Endpoints: []string{"http://a", "http://b"}})
	if err != nil {
		t.Fatal(err)
	}
	writer.Record(history.Operation{Kind: history.Get, Outcome: history.NotFound, Key: "k", Start: 15e9, End: 16e9})
	writer.Record(history.Operation{Kind: history.Get, Outcome: history.Unknown, Key: "k", Start: 15e9, End: 16e9, Endpoint: 1})
	path := filepath.Join(t.TempDir(), "history")
	if err = writer.Close(); err == nil {
		err = os.WriteFile(path, file.Bytes(), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	for outage, expected := range map[string]string{"10,20,http://b": "no violation", "10,1970-01-01T00:00:20Z": string(history.OutageRead)} {
		var output bytes.Buffer
		command := newRootCommand()
		command.SetOut(&output)
		command.SetArgs([]string{"check", path, "--outage", outage})
		if err := command.Execute(); (err == nil) != (expected == "no violation") || !strings.Contains(output.String(), expected) {
			t.Errorf("--outage %s: error %v and output %q, expected %q", outage, err, &output, expected)
		}
	}
}
