package notification

import (
	"net/url"
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/feed"
)

func TestBoundsOfAGapAreValidUTF8(t *testing.T) {
	for _, test := range []struct {
		start, end, prefix string
		expectedBounds     []string
	}{
		{"a", "é", "", []string{"a", "é"}},
		{"a\xc3", "b\xe6\x97", "", []string{"a\u00c0", "b\u65c0"}},
		{"\xed\xa0", "a\xff", "", nil},
		{"a\xed\xa0", "a\U0010ffff\xf5", "", []string{"a\ue000", "b"}},
		{"", "", "\u00bf", []string{"\u00bf", "\u00c0"}},
		{"", "", "\U0010ffff", []string{"\U0010ffff", ""}},
		{"\xf5", "", "", nil},
	} {
		formatter := Formatter{Bucket: &clusterpb.Bucket{}, Rules: []*clusterpb.NotificationRule{{Prefix: test.prefix}}}
		var bounds []string
		for _, gap := range formatter.FormatEvents([]feed.Event{{Kind: feed.Gap, Key: test.start, EndKey: test.end}}).Gaps {
			for _, encoded := range []string{gap.StartKey, gap.EndKey} {
				bound, _ := url.QueryUnescape(encoded)
				bounds = append(bounds, bound)
			}
		}
		if !slices.Equal(bounds, test.expectedBounds) {
			t.Errorf("the gap from %q to %q under %q has the bounds %q, expected %q", test.start, test.end, test.prefix, bounds, test.expectedBounds)
		}
	}
}
