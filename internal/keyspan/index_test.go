package keyspan

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestIndexFindsWhatALinearSearchFinds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawSpan := func() Span {
		start := byte(random.IntN(20))
		span := Span{Start: []byte{start}, End: []byte{start + 1 + byte(random.IntN(4))}}
		if random.IntN(10) == 0 {
			span.Start = nil
		}
		if random.IntN(10) == 0 {
			span.End = nil
		}
		return span
	}
	for itemCount := range 2000 {
		spans := make([]Span, itemCount%20)
		for i := range spans {
			spans[i] = drawSpan()
		}
		query := drawSpan()
		expected := slices.DeleteFunc(slices.Clone(spans), func(span Span) bool { return !span.Overlaps(query) })
		if actual := NewIndex(spans, func(span Span) Span { return span }).Find(query); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%v overlaps %v of %v, expected %v", query, actual, spans, expected)
		}
	}
}
