package state

import (
	"github.com/tristore/tristore/internal/control/controlpb"
)

// dropStoredDetails removes the details from the stored results, because they can name a bucket. Those rows outlive the
// erasure of that name.
func dropStoredDetails(writer Writer) error {
	result := &controlpb.Result{}
	return writer.Scan(buildPrefixSpan(prefixResult), func(key, value []byte) error {
		result.Reset()
		if err := result.UnmarshalVT(value); err != nil || result.Detail == "" {
			return err
		}
		result.Detail = ""
		return writeRow(writer, key, result)
	})
}
