package main

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tristore/tristore/internal/bench"
)

// targetFlags selects an S3 service. Flags override the --target file, which overrides the environment.
type targetFlags struct {
	path   string
	fields bench.Target
}

func (f *targetFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&f.path, "target", "", "`file` with the JSON line that 'tristore dev --json' prints, or - for standard input")
	flags.StringSliceVar(&f.fields.Endpoints, "endpoint", nil, "S3 endpoint `URLs` ($AWS_ENDPOINT_URL)")
	flags.StringVar(&f.fields.Bucket, "bucket", "", "bucket name ($TRISTORE_BUCKET)")
	flags.StringVar(&f.fields.Region, "region", "", "signing region ($AWS_REGION, or us-east-1)")
	flags.StringVar(&f.fields.AccessKey, "access-key", "", "access key ID ($AWS_ACCESS_KEY_ID)")
	flags.StringVar(&f.fields.SecretKey, "secret-key", "", "secret key ($AWS_SECRET_ACCESS_KEY)")
	flags.StringVar(&f.fields.SessionToken, "session-token", "", "token of temporary credentials ($AWS_SESSION_TOKEN)")
	flags.StringVar(&f.fields.CABundle, "ca-bundle", "", "PEM `file` of the certificates to trust for https ($AWS_CA_BUNDLE)")
}

func (f *targetFlags) resolve(command *cobra.Command) (bench.Target, error) {
	target := f.fields
	if f.path != "" {
		input := command.InOrStdin()
		if f.path != "-" {
			file, err := os.Open(f.path)
			if err != nil {
				return target, fmt.Errorf("--target: %w", err)
			}
			defer file.Close()
			input = file
		}
		fromFile, err := bench.ReadTarget(input)
		if err != nil {
			return target, fmt.Errorf("--target %s: %w", f.path, err)
		}
		target = target.WithDefaults(fromFile)
	}
	return target.WithDefaults(bench.LoadEnvironmentTarget()), nil
}

// parseTimestamp reads Unix seconds, with an optional fraction, or RFC 3339.
func parseTimestamp(text string) (time.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 && seconds < 9e9 {
		return time.UnixMicro(int64(seconds * 1e6)), nil
	}
	timestamp, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return timestamp, fmt.Errorf("time %q: expected Unix seconds or RFC 3339", text)
	}
	return timestamp, nil
}

// progressPrinter rewrites one line on a terminal, and appends lines to any other output.
type progressPrinter struct {
	output     io.Writer
	isTerminal bool
}

func newProgressPrinter(output io.Writer, quiet bool) *progressPrinter {
	if quiet {
		return &progressPrinter{output: io.Discard}
	}
	printer := &progressPrinter{output: output}
	if file, isFile := output.(*os.File); isFile {
		info, err := file.Stat()
		printer.isTerminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return printer
}

func (p *progressPrinter) printLine(line string) {
	if p.isTerminal {
		// Line wrap is off while printing, because a wrapped line cannot be rewritten.
		fmt.Fprintf(p.output, "\r\x1b[K\x1b[?7l%s\x1b[?7h", line)
	} else {
		fmt.Fprintln(p.output, line)
	}
}

func (p *progressPrinter) clearLine() {
	if p.isTerminal {
		p.printLine("")
	}
}
