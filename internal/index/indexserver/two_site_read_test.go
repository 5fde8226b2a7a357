package indexserver

import (
	"testing"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// buildReferencePage returns a page with the keys in names that ends at endName, or at the end of the index if that is empty.
func buildReferencePage(endName string, names ...string) *indexpb.Response {
	page := new(indexpb.Details)
	if endName != "" {
		page.NextKey = indexkey.Encode(1, endName)
	}
	for _, name := range names {
		page.Keys = append(page.Keys, &indexpb.KeyReferences{BucketId: 1, Key: name})
	}
	return &indexpb.Response{Results: []*indexpb.Result{{Details: page}}}
}

func TestPagesOfTwoSitesMustAgreeUpToTheEarlierEnd(t *testing.T) {
	for name, test := range map[string]struct {
		shorter, longer *indexpb.Response
		isAgreed        bool
	}{
		"equal":                    {buildReferencePage("", "a", "b"), buildReferencePage("", "a", "b"), true},
		"later end":                {buildReferencePage("b", "a"), buildReferencePage("d", "a", "b", "c"), true},
		"unbounded end":            {buildReferencePage("b", "a"), buildReferencePage("", "a", "b"), true},
		"shorter page lacks a key": {buildReferencePage("c", "a"), buildReferencePage("", "a", "b", "c"), false},
		"longer page lacks a key":  {buildReferencePage("c", "a", "b"), buildReferencePage("", "a", "c"), false},
		"replica without rows":     {buildReferencePage("b", "a"), buildReferencePage(""), false},
		"missing result":           {&indexpb.Response{}, buildReferencePage(""), false},
	} {
		for _, responses := range [][2]*indexpb.Response{{test.shorter, test.longer}, {test.longer, test.shorter}} {
			actual, isAgreed := reconcileResponses(responses[0], responses[1])
			if isAgreed != test.isAgreed || isAgreed && !actual.EqualVT(test.shorter) {
				t.Errorf("%s: isAgreed is %v with {%v}, expected %v with the shorter page", name, isAgreed, actual, test.isAgreed)
			}
		}
	}
}
