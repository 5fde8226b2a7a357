package s3

import (
	"strings"
	"testing"
)

func TestXMLAttributesAreBounded(t *testing.T) {
	const content = "><Object><Key>a</Key></Object></Delete>"
	for _, attributeCount := range []int{33, 500_000} {
		document := []byte("<Delete" + strings.Repeat(` ab=""`, attributeCount) + content)
		var err error
		allocationCount := testing.AllocsPerRun(1, func() { _, _, err = parseDeleteRequest(document) })
		if err == nil || allocationCount > 10_000 {
			t.Errorf("%d attributes gave the error %v after %.0f allocations, expected an early refusal", attributeCount, err, allocationCount)
		}
	}
	if _, _, err := parseDeleteRequest([]byte(`<Delete xmlns="x"` + strings.Replace(content, "a", strings.Repeat("=", maxKeyBytes), 1))); err != nil {
		t.Error(err)
	}
}
