package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/history"
)

func newBenchReadBackCommand() *cobra.Command {
	var (
		target targetFlags
		check  checkFlags
		config bench.ReadBackConfig
		quiet  bool
	)
	command := &cobra.Command{
		Use:   "read-back HISTORY_FILE...",
		Short: "Read and list every key of a history, append the answers to it and check it",
		Long: `Read and list every key that the histories wrote or deleted, append those operations to the first
file, and run 'tristore check' on the result. The exit status is 1 if a promise was violated.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			options, err := check.parseOptions()
			if err != nil {
				return err
			}
			if config.Target, err = target.resolve(command); err != nil {
				return err
			}
			progress := newProgressPrinter(command.ErrOrStderr(), quiet)
			config.Progress = progress.printLine
			histories, err := appendReadBack(command, config, paths)
			if progress.clearLine(); err != nil {
				return err
			}
			options.RequireReadBack = true
			return printCheckReport(command.OutOrStdout(), history.Check(options, histories...), check.printJSON)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	target.register(flags)
	flags.IntVar(&config.Concurrency, "concurrency", bench.DefaultReadBackConcurrency, "requests in flight")
	flags.DurationVar(&config.Timeout, "timeout", bench.DefaultTimeout, "timeout of a request that makes no progress")
	flags.DurationVar(&config.RetryTimeout, "retry-timeout", bench.DefaultRetryTimeout, "retry failed requests until this long after the first failure")
	flags.BoolVar(&config.SkipListing, "skip-listing", false, "only read; a listing also covers the keys of other clients and runs")
	flags.BoolVar(&quiet, "quiet", false, "print no progress")
	check.register(flags)
	return command
}

// appendReadBack returns the histories of the files and of the read-back. It appends the read-back only
// when it is complete, so that an interruption leaves the file valid.
func appendReadBack(command *cobra.Command, config bench.ReadBackConfig, paths []string) ([]history.History, error) {
	histories, err := history.ReadFiles(paths...)
	if err != nil {
		return nil, err
	}
	var section bytes.Buffer
	if err := bench.ReadBack(command.Context(), config, histories, &section); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(paths[0], os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		_, err = file.Write(section.Bytes())
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("append the read-back: %w", err)
	}
	readBack, err := history.Read(&section)
	return append(histories, readBack...), err
}
