package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

func TestErasureStatusSummarizesRemainingLocationsAndListsRemovedOnes(t *testing.T) {
	var erasure adminapi.Erasure
	for number := range 36 {
		erasure.Remaining = append(erasure.Remaining, adminapi.ErasureLocation{Kind: "extents", Name: fmt.Sprint("group ", number)})
		erasure.Removed = append(erasure.Removed, adminapi.ErasureLocation{Kind: "index_store", Name: fmt.Sprint("node", number)})
	}
	var output strings.Builder
	printErasure(&output, erasure)
	if actual := output.String(); strings.Count(actual, "extents") != 3 || !strings.Contains(actual, "34 more") || strings.Count(actual, "index_store") != 36 {
		t.Errorf("expected 2 groups, \"34 more\" and 36 removed stores in:\n%s", actual)
	}
}
