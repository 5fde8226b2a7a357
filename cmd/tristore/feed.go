package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/internal/s3/feedclient"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/textfile"
	"github.com/tristore/tristore/internal/timing"
)

func newFeedCommand() *cobra.Command {
	var target targetFlags
	var follower feedFollower
	command := &cobra.Command{Use: "feed", Short: "Start, follow or stop the change feed of a bucket"}
	target.register(command.PersistentFlags())
	addSubcommand := func(name, description string, run func(*feedclient.Client, context.Context) error) *cobra.Command {
		subcommand := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
			client, err := newFeedClient(command, &target)
			if err != nil {
				return err
			}
			follower.output, follower.warnings = command.OutOrStdout(), command.ErrOrStderr()
			return run(client, command.Context())
		}}
		command.AddCommand(subcommand)
		return subcommand
	}
	addSubcommand("start", "Record the changes of the bucket from now on", (*feedclient.Client).Start)
	addSubcommand("stop", "Stop recording, and delete the recorded changes", (*feedclient.Client).Stop)
	flags := addSubcommand("follow", "Print each change as a line of JSON, until interrupted", follower.follow).Flags()
	flags.StringVar(&follower.cursor, "cursor", "newest", "where to start: oldest, newest or a cursor")
	flags.StringVar(&follower.cursorPath, "cursor-file", "", "`file` that keeps the cursor; if it exists, it overrides --cursor")
	flags.StringVar(&follower.prefix, "prefix", "", "print only the keys with this prefix")
	flags.StringVar(&follower.partition, "partition", "", "print only one of several disjoint sets of keys, as `INDEX/COUNT`, from 0")
	return command
}

func newFeedClient(command *cobra.Command, flags *targetFlags) (*feedclient.Client, error) {
	target, err := flags.resolve(command)
	if err != nil {
		return nil, err
	}
	config, err := target.NewClientConfig(0)
	if err != nil {
		return nil, err
	}
	for _, endpoint := range config.Endpoints {
		if parsed, err := url.Parse(endpoint); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("the endpoint is %q, expected http://HOST:PORT or https://HOST:PORT", endpoint)
		}
	}
	return &feedclient.Client{
		HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS}}, Endpoints: config.Endpoints, Bucket: config.Bucket,
		Signer: sigv4.NewSigner(config.AccessKey, config.SecretKey, config.Region),
	}, nil
}

type feedFollower struct {
	cursor, cursorPath, prefix, partition string
	output, warnings                      io.Writer
}

// follow saves the cursor after it has printed a page, so a restart can repeat events but skips none.
func (f *feedFollower) follow(client *feedclient.Client, ctx context.Context) error {
	if f.cursorPath != "" {
		saved, err := textfile.Read(f.cursorPath)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("--cursor-file: %w", err)
		}
		if err == nil {
			if f.cursor = strings.TrimSpace(string(saved)); f.cursor == "" {
				return fmt.Errorf("--cursor-file %s is empty, expected a cursor", f.cursorPath)
			}
		}
	}
	// The first read does not wait, so that a position replaces "newest" before any retry.
	for wait := "0"; ; {
		page, err := client.Read(ctx, url.Values{"cursor": {f.cursor}, "prefix": {f.prefix}, "partition": {f.partition}, "wait": {wait}})
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && !feedclient.IsTransient(err):
			return err
		case err != nil:
			fmt.Fprintln(f.warnings, "tristore: retrying:", err)
			timing.Sleep(ctx, time.Second)
			continue
		}
		if err := f.printPage(page); err != nil {
			return err
		}
		f.cursor, wait = page.Cursor, "20"
	}
}

func (f *feedFollower) printPage(page feedclient.Page) (err error) {
	encoder := json.NewEncoder(f.output)
	for _, record := range page.Records {
		err = cmp.Or(err, encoder.Encode(record))
	}
	for _, gap := range page.Gaps {
		err = cmp.Or(err, encoder.Encode(map[string]notification.Gap{"gap": gap}))
	}
	if err != nil || f.cursorPath == "" || page.Cursor == f.cursor {
		return err
	}
	temporaryPath := f.cursorPath + ".tmp"
	if err := os.WriteFile(temporaryPath, []byte(page.Cursor+"\n"), 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, f.cursorPath)
}
