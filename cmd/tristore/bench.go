package main

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/workload"
)

// benchGCPercent trades memory for client CPU time, because the client often shares cores with the servers.
const benchGCPercent = 400

// benchFlags holds the flags of `tristore bench` that need conversion; the others are bound to config and overrides.
type benchFlags struct {
	config    bench.Config
	overrides workload.Specification
	target    targetFlags
	phones    phoneFlags

	workloadName, mix, size, date, readDistribution string
	rates                                           []string
	concurrencies                                   []int
	duration, warmUp                                time.Duration
	partSize, maximumBytes, startAt                 string
	historyPath, outputPath                         string
	printJSON, quiet                                bool
}

func newBenchCommand() *cobra.Command {
	var options benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load on any S3 service, measure it and verify the answers",
		Long: `Generate load on any S3 service, measure it and verify the answers.

With --rate the loop is open: requests follow a schedule, latency counts from the scheduled time, and
nothing is retried. Otherwise --concurrency requests are kept in flight. A flag of the workload that is
not given takes its value from --workload. The exit status is 1 if any answer was wrong.`,
		Example: `  tristore dev --data-dir /tmp/cluster --json > target.json &
  tristore bench --target target.json --rate 2000 --duration 30s --history run.history
  tristore bench --target target.json --workload get --size 4KiB --concurrency 1,64,512`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	options.target.register(flags)
	flags.IntSliceVar(&options.target.fields.PIDs, "pid", nil, "server processes on this machine whose CPU time and memory are measured")
	options.registerLoadFlags(flags)
	options.registerWorkloadFlags(flags)
	options.phones.register(flags)
	flags.StringVar(&options.historyPath, "history", "", "record every operation in this `file`, for 'tristore check'")
	flags.StringVar(&options.outputPath, "output", "", "write histograms and the timeline to this `file`, for 'tristore bench report'")
	flags.BoolVar(&options.printJSON, "json", false, "print the summary as JSON")
	flags.BoolVar(&options.quiet, "quiet", false, "print no progress")
	command.AddCommand(newBenchReportCommand(), newBenchReadBackCommand())
	return command
}

func (f *benchFlags) registerLoadFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&f.rates, "rate", nil, "open-loop `steps` of RATE[:DURATION]; RATE is the PUT/s of all clients, or operations/s in a mix without PUTs")
	flags.BoolVar(&f.config.Search, "search", false, "from --rate on, search for the highest rate within the objective")
	flags.IntSliceVar(&f.concurrencies, "concurrency", []int{64}, "closed-loop steps: requests in flight")
	flags.DurationVar(&f.duration, "duration", 10*time.Second, "length of each step, in whole seconds")
	flags.DurationVar(&f.warmUp, "warm-up", 0, "run the load of the first step for this long before measuring")
	flags.IntVar(&f.config.MaximumConcurrency, "max-concurrency", bench.DefaultMaximumConcurrency, "limit of requests in flight in an open loop")
	flags.StringVar(&f.maximumBytes, "max-bytes", "0", "end a closed-loop step or an open-loop run when this client has sent this many object bytes; 0 is no limit")
	flags.DurationVar(&f.config.Timeout, "timeout", bench.DefaultTimeout, "timeout of a request that makes no progress")
	flags.BoolVar(&f.config.SignedPayload, "signed-payload", false, "sign the SHA-256 of each body in place of UNSIGNED-PAYLOAD")
	flags.StringVar(&f.partSize, "part-size", "8MiB", "larger objects use multipart upload, with parts of this size")
	flags.IntVar(&f.config.PartConcurrency, "part-concurrency", bench.DefaultPartConcurrency, "parts in flight for each multipart upload")
	flags.IntVar(&f.config.ClientCount, "client-count", 1, "number of client processes that share the rate")
	flags.IntVar(&f.config.ClientIndex, "client-index", 0, "index of this client, from 0")
	flags.StringVar(&f.startAt, "start-at", "", "common start `time` of all clients, in Unix seconds or RFC 3339")
	flags.Uint64Var(&f.config.Seed, "seed", 0, "seed of keys and content, which must be new to the bucket; 0 derives it from --start-at, or at random")
}

func (f *benchFlags) registerWorkloadFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.workloadName, "workload", "main", "one of "+strings.Join(workload.ListPresetNames(), ", "))
	flags.StringVar(&f.mix, "mix", "", "operation weights, such as put=65,get=27,head=5,delete=2,list=1")
	flags.StringVar(&f.size, "size", "", "photo, a size such as 160KB, or a range such as 1KiB-64KiB")
	flags.Float64Var(&f.overrides.SizeScale, "size-scale", 1, "factor applied to every object size")
	flags.StringVar(&f.overrides.KeyShape, "key-shape", "", "photo, flat, user-first, random, increasing, or a template of {date}, {user}, {time} and {uuid}")
	flags.StringVar(&f.overrides.DateFormat, "date-format", "2006/01/02", "spelling of {date}, as a Go time layout")
	flags.StringVar(&f.date, "date", "", "first date, as YYYY-MM-DD (default: today in UTC)")
	flags.DurationVar(&f.overrides.DateChangeInterval, "date-change", 0, "advance the date at this interval; 0 is never (default for main with one step: in the middle of it)")
	flags.StringVar(&f.readDistribution, "read-distribution", "", "zipf or uniform")
	flags.Float64Var(&f.overrides.ContendedShare, "contended-share", 0, "fraction of object requests that go to the contended keys")
	flags.IntVar(&f.overrides.ContendedKeyCount, "contended-keys", 200, "number of keys that all clients overwrite and delete")
	flags.BoolVar(&f.overrides.ScanListing, "scan", false, "paginate through the date prefix, in place of listing one page of a user")
	flags.IntVar(&f.overrides.PageSize, "page-size", 0, "max-keys of a LIST")
	flags.IntVar(&f.overrides.PreloadCount, "preload", 0, "objects written by all clients before the first step")
	flags.IntVar(&f.config.PreloadConcurrency, "preload-concurrency", bench.DefaultPreloadConcurrency, "PUTs in flight during the preload")
	flags.DurationVar(&f.config.PreloadTimeLimit, "preload-time-limit", 0, "end the preload after this long, with fewer objects; 0 is no limit")
}

// parseSteps converts --rate, --concurrency, --duration and --warm-up.
func (f *benchFlags) parseSteps(flags *pflag.FlagSet) ([]bench.Step, error) {
	var steps []bench.Step
	for _, text := range f.rates {
		step := bench.Step{Duration: f.duration}
		rateText, durationText, hasDuration := strings.Cut(strings.TrimSpace(text), ":")
		var err error
		if step.Rate, err = strconv.ParseFloat(rateText, 64); err == nil && hasDuration {
			step.Duration, err = time.ParseDuration(durationText)
		}
		if err != nil {
			return nil, fmt.Errorf("--rate %q: expected RATE or RATE:DURATION, such as 4000:30s", text)
		}
		steps = append(steps, step)
	}
	if len(steps) > 0 && flags.Changed("concurrency") {
		return nil, errors.New("--rate and --concurrency exclude each other; --max-concurrency limits an open loop")
	}
	if len(steps) == 0 {
		for _, concurrency := range f.concurrencies {
			steps = append(steps, bench.Step{Concurrency: concurrency, Duration: f.duration})
		}
	}
	if f.warmUp > 0 {
		steps = append([]bench.Step{{Rate: steps[0].Rate, Concurrency: steps[0].Concurrency, Duration: f.warmUp, WarmUp: true}}, steps...)
	}
	return steps, nil
}

// parseWorkload applies the given flags to the preset. It needs f.config.Steps.
func (f *benchFlags) parseWorkload(flags *pflag.FlagSet) (workload.Specification, error) {
	specification, err := workload.LookupPreset(f.workloadName)
	if specification.Name == "main" && max(len(f.rates), len(f.concurrencies)) == 1 && !f.config.Search {
		specification.DateChangeInterval = f.warmUp + f.config.Steps[len(f.config.Steps)-1].Duration/2
	}
	flags.Visit(func(flag *pflag.Flag) {
		if err == nil {
			err = f.applyWorkloadFlag(&specification, flag.Name)
		}
	})
	return specification, err
}

func (f *benchFlags) applyWorkloadFlag(specification *workload.Specification, name string) (err error) {
	switch name {
	case "mix":
		specification.Mix, err = workload.ParseMix(f.mix)
	case "size":
		specification.Sizes, err = workload.ParseSizes(f.size)
	case "size-scale":
		specification.SizeScale = f.overrides.SizeScale
	case "key-shape":
		specification.KeyShape = f.overrides.KeyShape
	case "date-format":
		specification.DateFormat = f.overrides.DateFormat
	case "date":
		if specification.Date, err = time.Parse(time.DateOnly, f.date); err != nil {
			err = fmt.Errorf("--date %q: expected YYYY-MM-DD", f.date)
		}
	case "date-change":
		specification.DateChangeInterval = f.overrides.DateChangeInterval
	case "read-distribution":
		if specification.UniformReads = strings.EqualFold(f.readDistribution, "uniform"); !specification.UniformReads && !strings.EqualFold(f.readDistribution, "zipf") {
			err = fmt.Errorf("--read-distribution %q: expected zipf or uniform", f.readDistribution)
		}
	case "contended-share":
		specification.ContendedShare = f.overrides.ContendedShare
	case "contended-keys":
		specification.ContendedKeyCount = f.overrides.ContendedKeyCount
	case "scan":
		specification.ScanListing = f.overrides.ScanListing
	case "page-size":
		specification.PageSize = f.overrides.PageSize
	case "preload":
		specification.PreloadCount = f.overrides.PreloadCount
	}
	return err
}

// parseConfig completes f.config.
func (f *benchFlags) parseConfig(command *cobra.Command) (err error) {
	config := &f.config
	if config.Steps, err = f.parseSteps(command.Flags()); err != nil {
		return err
	}
	if config.Workload, err = f.parseWorkload(command.Flags()); err != nil {
		return err
	}
	if config.PartSize, err = workload.ParseByteCount(f.partSize); err != nil {
		return fmt.Errorf("--part-size: %w", err)
	}
	if config.MaximumBytes, err = workload.ParseByteCount(f.maximumBytes); err != nil {
		return fmt.Errorf("--max-bytes: %w", err)
	}
	config.Phone, err = f.phones.parseConfig(command.Flags())
	if err != nil {
		return err
	}
	if f.startAt != "" {
		if config.Start, err = parseTimestamp(f.startAt); err != nil {
			return fmt.Errorf("--start-at: %w", err)
		}
	}
	config.Target, err = f.target.resolve(command)
	return err
}

func (f *benchFlags) run(command *cobra.Command) error {
	if err := f.parseConfig(command); err != nil {
		return err
	}
	if f.historyPath != "" {
		file, err := os.Create(f.historyPath)
		if err != nil {
			return fmt.Errorf("--history: %w", err)
		}
		defer file.Close()
		f.config.History = file
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(benchGCPercent)
	}
	progress := newProgressPrinter(command.ErrOrStderr(), f.quiet)
	f.config.Progress = progress.printLine
	measurements, err := bench.Run(command.Context(), f.config)
	if progress.clearLine(); err != nil {
		return err
	}
	if f.outputPath != "" {
		err = measurements.WriteFile(f.outputPath)
	}
	return errors.Join(err, printBenchSummary(command.OutOrStdout(), measurements.Summarize(), f.printJSON))
}
