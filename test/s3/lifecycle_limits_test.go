package s3_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestLifecycleConfigurationHasUpTo1000Rules(t *testing.T) {
	formatRules := func(ruleCount, prefixBytes int) []byte {
		document := []byte("<LifecycleConfiguration>")
		for index := range ruleCount {
			document = fmt.Appendf(document, "<Rule><ID>rule-%d</ID><Filter><Prefix>%s%d/</Prefix></Filter><Status>Enabled</Status>"+
				"<Expiration><Days>30</Days></Expiration></Rule>", index, strings.Repeat("p", prefixBytes), index)
		}
		return append(document, "</LifecycleConfiguration>"...)
	}
	runWithBucket(t, func(t *testing.T, c client) {
		c.send("PUT", "", "lifecycle", formatRules(1001, 10)).expectError(400, "MalformedXML")
		for _, prefixBytes := range []int{380, 10} { // The first document has nearly 512 KiB.
			c.send("PUT", "", "lifecycle", formatRules(1000, prefixBytes)).expectStatus(200)
			var configuration struct {
				IDs []string `xml:"Rule>ID"`
			}
			c.send("GET", "", "lifecycle", nil).expectStatus(200).decode(&configuration)
			if len(configuration.IDs) != 1000 {
				t.Errorf("the bucket has %d rules with prefixes of %d bytes, expected 1000", len(configuration.IDs), prefixBytes)
			}
		}
	})
}
