package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

const traceInterval = 500 * time.Millisecond

func newTraceCommand(flags *adminFlags) *cobra.Command {
	request := adminapi.TraceRequest{SessionID: rand.Uint32()}
	var minDuration, duration time.Duration
	command := &cobra.Command{
		Use: "trace", Short: "Print the S3 requests of all gateways as they complete", Args: cobra.NoArgs,
		Long: `Print the S3 requests of all gateways as they complete, until SIGINT.

The gateways apply the filters. Requests that exceed their buffers are counted on standard error.
With --json, each request is one line.`,
		Example: "  tristore admin trace --errors\n  tristore admin trace --operation PutObject --slower-than 250ms",
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := flags.connect()
			if err != nil {
				return err
			}
			request.MinSeconds = minDuration.Seconds()
			return followTrace(command.Context(), client, request, duration, func(batch adminapi.TraceBatch) error {
				printLines(command.ErrOrStderr(), batch.Failures)
				if batch.DroppedCount > 0 {
					fmt.Fprintf(command.ErrOrStderr(), "%d requests omitted; narrow the filter\n", batch.DroppedCount)
				}
				for _, traced := range batch.Requests {
					if err := printTracedRequest(command.OutOrStdout(), traced, flags.printJSON); err != nil {
						return err
					}
				}
				return nil
			})
		},
	}
	command.Flags().StringVar(&request.Operation, "operation", "", "only this S3 operation, such as PutObject")
	command.Flags().StringVar(&request.Bucket, "bucket", "", "only this bucket")
	command.Flags().StringVar(&request.KeyPrefix, "prefix", "", "only keys with this prefix")
	command.Flags().BoolVar(&request.ErrorsOnly, "errors", false, "only requests that failed")
	command.Flags().DurationVar(&minDuration, "slower-than", 0, "only requests that took at least this long")
	command.Flags().DurationVar(&duration, "for", 0, "stop after this time; 0 is unlimited")
	return command
}

// followTrace passes each batch to handle, until ctx ends or a nonzero duration has passed.
func followTrace(ctx context.Context, client *adminapi.Client, request adminapi.TraceRequest, duration time.Duration, handle func(adminapi.TraceBatch) error) error {
	for start := time.Now(); ; {
		batch, err := adminapi.ReadTrace.Call(ctx, client, request)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		if err := handle(batch); err != nil || duration != 0 && time.Since(start) >= duration {
			return err
		}
		select {
		case <-ctx.Done():
		case <-time.After(traceInterval):
		}
	}
}

func printTracedRequest(output io.Writer, traced adminapi.TracedRequest, isJSON bool) error {
	if isJSON {
		return json.NewEncoder(output).Encode(traced)
	}
	line := fmt.Sprintf("%s  %s  %s  %s  %-13s %d %8.1f ms %7s  %s", traced.Time.Format("15:04:05.000"), traced.ID, traced.Node, traced.Client,
		traced.Operation, traced.Status, traced.Seconds*1000, formatBytes(uint64(traced.ReceivedBytes+traced.SentBytes)), escapeText(traced.Bucket+"/"+traced.Key))
	if traced.Error != "" {
		line += "  " + escapeText(traced.Error)
	}
	_, err := fmt.Fprintln(output, line)
	return err
}
