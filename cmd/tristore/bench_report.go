package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/bench/result"
)

type benchReportFlags struct {
	windows, markers           []string
	svgPath, title, outputPath string
	printJSON, printTimeline   bool
}

func newBenchReportCommand() *cobra.Command {
	var options benchReportFlags
	command := &cobra.Command{
		Use:     "report RESULT_FILE...",
		Short:   "Merge the --output files of the clients of one run, and print or plot them",
		Example: "  tristore bench report client*.result --window 40-60 --svg outage.svg --marker '30=site 3 cut off'",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(command *cobra.Command, paths []string) error { return options.run(command.OutOrStdout(), paths) },
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.windows, "window", nil, "summarize these `spans` of seconds, each FIRST-END, in place of the steps")
	flags.BoolVar(&options.printTimeline, "timeline", false, "print one line per second in place of the summary")
	flags.StringVar(&options.svgPath, "svg", "", "plot the timeline in this `file`")
	flags.StringVar(&options.title, "title", "", "title of the plot")
	flags.StringArrayVar(&options.markers, "marker", nil, "label a moment of the plot, as `SECOND=TEXT`")
	flags.StringVar(&options.outputPath, "output", "", "write the merged result to this `file`")
	flags.BoolVar(&options.printJSON, "json", false, "print the summary as JSON")
	command.MarkFlagsMutuallyExclusive("timeline", "json")
	return command
}

func (f *benchReportFlags) run(output io.Writer, paths []string) error {
	results := make([]*result.Result, len(paths))
	for index, path := range paths {
		var err error
		if results[index], err = result.ReadFile(path); err != nil {
			return err
		}
	}
	merged, err := result.Merge(results...)
	if err == nil && f.outputPath != "" {
		err = merged.WriteFile(f.outputPath)
	}
	if err == nil && f.svgPath != "" {
		err = f.writePlot(merged)
	}
	if err != nil {
		return err
	}
	if f.printTimeline {
		merged.WriteTimeline(output)
		return nil
	}
	if len(f.windows) > 0 {
		if merged.Steps, err = f.parseWindows(merged); err != nil {
			return err
		}
	}
	return printBenchSummary(output, merged.Summarize(), f.printJSON)
}

func (f *benchReportFlags) parseWindows(merged *result.Result) ([]result.Step, error) {
	var steps []result.Step
	for _, window := range f.windows {
		var first, end int
		if _, err := fmt.Sscanf(window, "%d-%d", &first, &end); err != nil || first < 0 || end <= first || end > len(merged.Timeline) {
			return nil, fmt.Errorf("--window %q: expected FIRST-END in seconds, within 0-%d", window, len(merged.Timeline))
		}
		steps = append(steps, merged.NewWindow(first, end-first))
	}
	return steps, nil
}

func (f *benchReportFlags) writePlot(merged *result.Result) error {
	var markers []result.Marker
	for _, text := range f.markers {
		secondText, label, _ := strings.Cut(text, "=")
		second, err := strconv.ParseFloat(secondText, 64)
		if err != nil {
			return fmt.Errorf("--marker %q: expected SECOND=TEXT", text)
		}
		markers = append(markers, result.Marker{Second: second, Label: label})
	}
	var plot bytes.Buffer
	if err := merged.WriteSVG(&plot, cmp.Or(f.title, "Workload "+merged.Workload), markers); err != nil {
		return err
	}
	return os.WriteFile(f.svgPath, plot.Bytes(), 0o666)
}

// printBenchSummary returns an error if the run received a wrong answer.
func printBenchSummary(output io.Writer, summary *result.Summary, printJSON bool) error {
	if !printJSON {
		summary.WriteText(output)
	} else if err := json.NewEncoder(output).Encode(summary); err != nil {
		return fmt.Errorf("print summary: %w", err)
	}
	if summary.WrongAnswerCount > 0 {
		return fmt.Errorf("%d answers were wrong", summary.WrongAnswerCount)
	}
	return nil
}
