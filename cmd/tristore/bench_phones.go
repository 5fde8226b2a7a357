package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/bench/workload"
)

// phoneFlags holds the flags of `tristore bench` that describe phones.
type phoneFlags struct {
	isEnabled bool
	bandwidth string
	config    s3client.PhoneConfig
}

func (f *phoneFlags) register(flags *pflag.FlagSet) {
	flags.BoolVar(&f.isEnabled, "phones", false, "send each request as a phone does: presigned, on a new and slow connection")
	flags.StringVar(&f.bandwidth, "phone-bandwidth", "20KB-2MB", "bytes per second of a phone, or a range in which most phones are slow")
	flags.Float64Var(&f.config.FormShare, "phone-form-share", 0.25, "fraction of uploads that are POST forms")
	flags.Float64Var(&f.config.StallShare, "phone-stall-share", 0.05, "fraction of phones that stall once")
	flags.DurationVar(&f.config.StallDuration, "phone-stall", 10*time.Second, "length of a stall")
	flags.Float64Var(&f.config.DisconnectShare, "phone-disconnect-share", 0.02, "fraction of phones that disconnect")
	flags.BoolVar(&f.config.ResumeSessions, "phone-resume", false, "resume TLS sessions")
}

// parseConfig returns nil without --phones.
func (f *phoneFlags) parseConfig(flags *pflag.FlagSet) (config *s3client.PhoneConfig, err error) {
	if !f.isEnabled {
		flags.Visit(func(flag *pflag.Flag) {
			if strings.HasPrefix(flag.Name, "phone-") {
				err = fmt.Errorf("--%s requires --phones", flag.Name)
			}
		})
		return nil, err
	}
	minimum, maximum, _ := strings.Cut(f.bandwidth, "-")
	var maximumErr error
	f.config.MinBytesPerSecond, err = workload.ParseByteCount(minimum)
	f.config.MaxBytesPerSecond, maximumErr = workload.ParseByteCount(cmp.Or(maximum, minimum))
	if err := errors.Join(err, maximumErr); err != nil {
		return nil, fmt.Errorf("--phone-bandwidth: %w", err)
	}
	return &f.config, nil
}
