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
		"": 1, "k": 1e3, "m": 1e6, "g": 1e9, "t": 1e12, "p": 1e15, "ki": 1 << 10, "mi": 1 << 20, "gi": 1 << 30, "ti": 1 << 40, "pi": 1 << 50,
	}[strings.TrimSuffix(strings.ToLower(trimmed[len(digits):]), "b")]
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
	if count, isAmbiguous := strings.CutSuffix(strings.TrimSpace(string(text)), "M"); isAmbiguous && !strings.ContainsFunc(count, unicode.IsLetter) {
		return fmt.Errorf("duration %q can mean minutes or months, expected a value such as \"1m\" for a minute or \"30d\" for 30 days", text)
	}
	normalized := strings.ToLower(strings.ReplaceAll(string(text), " ", ""))
	dayCount, rest, hasDays := strings.Cut(normalized, "d")
	if !hasDays {
		dayCount = "0"
		rest = normalized
	} else if rest == "" {
		rest = "0"
	}
	// time.ParseDuration has no unit for days, so they are parsed as hours.
	const hoursPerDay = day / time.Hour
	days, daysErr := time.ParseDuration(dayCount + "h")
	remainder, err := time.ParseDuration(rest)
	if daysErr != nil || err != nil || strings.Trim(dayCount, "0123456789.") != "" || remainder < 0 || days > (math.MaxInt64-remainder)/hoursPerDay {
		return fmt.Errorf("invalid duration %q, expected a value such as \"20ms\", \"1h30m\" or \"1d12h\"", text)
	}
	d.Duration = days*hoursPerDay + remainder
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
