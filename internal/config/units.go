package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// Size is a number of bytes, written as "4096", "500MB" or "1.5GiB".
type Size uint64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	trimmed := strings.TrimSpace(string(text))
	digits := strings.TrimRightFunc(trimmed, unicode.IsLetter)
	multiplier, isKnownUnit := map[string]float64{
		"": 1, "b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12, "kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
	}[strings.ToLower(trimmed[len(digits):])]
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	if err != nil || !isKnownUnit || number < 0 || number*multiplier >= math.MaxInt64 {
		return fmt.Errorf("invalid size %q, expected a value such as \"4096\", \"500MB\" or \"1.5GiB\"", text)
	}
	*s = Size(number * multiplier)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// String returns the exact size in the largest binary unit that divides it.
func (s Size) String() string {
	value, unit := uint64(s), ""
	for _, larger := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if value == 0 || value%1024 != 0 {
			break
		}
		value, unit = value/1024, larger
	}
	return strconv.FormatUint(value, 10) + unit
}

// Duration is a non-negative time span, written as "20ms", "1h30m" or "14d". It is a struct so that
// the decoder refuses a number without a unit.
type Duration struct{ time.Duration }

const day = 24 * time.Hour

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	normalized, multiplier := strings.ToLower(strings.ReplaceAll(string(text), " ", "")), time.Duration(1)
	if dayCount, isDays := strings.CutSuffix(normalized, "d"); isDays {
		normalized, multiplier = dayCount+"h", day/time.Hour
	}
	parsed, err := time.ParseDuration(normalized)
	if err != nil || parsed < 0 || parsed > math.MaxInt64/multiplier {
		return fmt.Errorf("invalid duration %q, expected a value such as \"20ms\", \"1h30m\" or \"14d\"", text)
	}
	d.Duration = parsed * multiplier
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

func (d Duration) String() string {
	if d.Duration > 0 && d.Duration%day == 0 {
		return fmt.Sprintf("%dd", d.Duration/day)
	}
	return d.Duration.String()
}
