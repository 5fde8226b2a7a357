package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tristore/tristore/internal/history"
)

// checkFlags holds the flags that `check` and `bench read-back` share.
type checkFlags struct {
	options   history.Options
	outages   []string
	printJSON bool
}

func newCheckCommand() *cobra.Command {
	var check checkFlags
	command := &cobra.Command{
		Use:   "check HISTORY_FILE...",
		Short: "Check recorded histories for lost or corrupt objects, stale reads and wrong listings",
		Long: `Check the histories that 'tristore bench --history' recorded against the promises:
  P1  reads return exact bytes, and no acknowledged object is lost
  P2  every key is linearizable
  P3  listings are complete and ordered, and repeat and invent no key
  P4  during each --outage, reads succeed and writes fail only with 503 SlowDown
The exit status is 1 if a promise was violated.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			options, err := check.parseOptions()
			if err != nil {
				return err
			}
			histories, err := history.ReadFiles(paths...)
			if err != nil {
				return err
			}
			return printCheckReport(command.OutOrStdout(), history.Check(options, histories...), check.printJSON)
		},
	}
	check.register(command.Flags())
	command.Flags().BoolVar(&check.options.RequireReadBack, "require-read-back", false, "require that 'tristore bench read-back' has read every acknowledged key")
	return command
}

func (f *checkFlags) register(flags *pflag.FlagSet) {
	flags.DurationVar(&f.options.ClockUncertainty, "clock-uncertainty", 100*time.Millisecond, "greatest offset between the clocks of two client machines")
	flags.StringArrayVar(&f.outages, "outage", nil, "check P4 in `START,END[,ENDPOINT...]`: times in Unix seconds or RFC 3339, then the endpoints of the failed site")
	flags.BoolVar(&f.options.RefusalsHaveNoEffect, "refusals-have-no-effect", false, "require that a write answered with 503 never becomes visible")
	flags.BoolVar(&f.printJSON, "json", false, "print the report as JSON")
}

func (f *checkFlags) parseOptions() (history.Options, error) {
	options := f.options
	if options.ClockUncertainty < 0 {
		return options, fmt.Errorf("--clock-uncertainty %s must not be negative", options.ClockUncertainty)
	}
	for _, text := range f.outages {
		fields := strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == ' ' })
		if len(fields) < 2 {
			return options, fmt.Errorf("--outage %q: expected START,END[,ENDPOINT...]", text)
		}
		start, startErr := parseTimestamp(fields[0])
		end, endErr := parseTimestamp(fields[1])
		if startErr != nil || endErr != nil || !start.Before(end) {
			return options, fmt.Errorf("--outage %q: START must precede END, both in Unix seconds or RFC 3339", text)
		}
		options.Outages = append(options.Outages, history.Outage{Start: start.UnixNano(), End: end.UnixNano(), FailedEndpoints: fields[2:]})
	}
	return options, nil
}

// printCheckReport returns an error if the report has a violation.
func printCheckReport(output io.Writer, report *history.Report, printJSON bool) error {
	if !printJSON {
		report.WriteText(output)
	} else if err := json.NewEncoder(output).Encode(report); err != nil {
		return fmt.Errorf("print report: %w", err)
	}
	if count := report.CountViolations(); count > 0 {
		return fmt.Errorf("the history has %d violations", count)
	}
	return nil
}
