package object

import (
	"math/rand/v2"
	"strconv"
	"strings"
)

const (
	// RestoredHeader is stored with a version that was restored from a backup.
	RestoredHeader = "X-Tristore-Restored-From"
	// VersionIDField in its value precedes the first VersionIDPrefixLength hexadecimal digits of the version's ID. Headers are
	// encrypted, so only the ID can tell in the event of a deletion where the version came from. 44 bits remain random.
	VersionIDField        = ",id="
	VersionIDPrefixLength = 5
)

// chooseRestoredVersionID returns zero unless headers has a VersionIDField.
func chooseRestoredVersionID(headers []Header) uint64 {
	const randomBits = 64 - 4*VersionIDPrefixLength
	for _, header := range headers {
		if header.Name != RestoredHeader {
			continue
		}
		_, rest, _ := strings.Cut(header.Value, VersionIDField)
		if prefix, err := strconv.ParseUint(rest[:min(len(rest), VersionIDPrefixLength)], 16, 64); err == nil {
			return prefix<<randomBits | rand.Uint64N(1<<randomBits)
		}
	}
	return 0
}
