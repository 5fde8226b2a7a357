package workload

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tristore/tristore/internal/history/payload"
)

// SizeRange is a share of the objects, with sizes uniform in [Minimum, Maximum] bytes.
type SizeRange struct {
	Share            float64
	Minimum, Maximum int64
}

// Sizes is a distribution of object sizes. Its shares add up to 1.
type Sizes []SizeRange

// PhotoSizes returns the photo mix, whose mean is 160,000 bytes.
func PhotoSizes() Sizes {
	return Sizes{{0.50, 4e3, 28e3}, {0.35, 40e3, 160e3}, {0.13, 200e3, 600e3}, {0.0195, 1e6, 4e6}, {0.0005, 15e6, 50e6}}
}

// NewFixedSize returns the distribution in which every object has the given size.
func NewFixedSize(size int64) Sizes { return Sizes{{1, size, size}} }

// ParseSizes reads "photo", a size such as "160KB", or a range such as "1KiB-64KiB".
func ParseSizes(text string) (Sizes, error) {
	if strings.EqualFold(text, "photo") {
		return PhotoSizes(), nil
	}
	minimumText, maximumText, isRange := strings.Cut(text, "-")
	if !isRange {
		maximumText = minimumText
	}
	minimum, minimumErr := ParseByteCount(minimumText)
	maximum, maximumErr := ParseByteCount(maximumText)
	if minimumErr != nil || maximumErr != nil || minimum < payload.MinimumSize || maximum < minimum {
		return nil, fmt.Errorf("size %q: expected photo, a size such as 160KB or a range such as 1KiB-64KiB, of at least %d bytes", text, payload.MinimumSize)
	}
	return Sizes{{1, minimum, maximum}}, nil
}

// ParseByteCount reads a number with an optional unit, such as "160KB" (160,000) or "4KiB" (4,096).
func ParseByteCount(text string) (int64, error) {
	count, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || count >= 1<<62 {
		return 0, fmt.Errorf("byte count %q: expected a number with an optional unit such as KB or MiB", text)
	}
	return int64(count), nil
}

// computeQuantile returns the size at the given fraction in [0, 1) of the distribution.
func (s Sizes) computeQuantile(fraction float64) float64 {
	for _, sizeRange := range s {
		if fraction < sizeRange.Share {
			return float64(sizeRange.Minimum) + float64(sizeRange.Maximum-sizeRange.Minimum)*fraction/sizeRange.Share
		}
		fraction -= sizeRange.Share
	}
	return float64(s[len(s)-1].Maximum)
}
