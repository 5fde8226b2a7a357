package indexserver

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tristore/tristore/internal/index/indexpb"
)

func TestAmbiguousMutationsBorrowFromTheWriteLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeLimit = 10
		active := &activeRange{targetRequestRate: 2500}
		fresh := &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Key: []byte("key")}
		ambiguous := &indexpb.Mutation{Kind: indexpb.Mutation_PUT, Key: []byte("key"), Retry: true, Ambiguous: true}
		requireAdmitted := func(mutations []*indexpb.Mutation, expected ...int) {
			t.Helper()
			if actual, _ := active.admit(mutations, []int{0, 1, 2, 3}[:len(mutations)], writeLimit, false); !slices.Equal(actual, expected) {
				t.Fatalf("admitted %v, expected %v", actual, expected)
			}
		}
		requireAdmitted([]*indexpb.Mutation{fresh, fresh, ambiguous, ambiguous}, 0, 2, 3)
		time.Sleep(250 * time.Millisecond)
		requireAdmitted([]*indexpb.Mutation{fresh})
		time.Sleep(100 * time.Millisecond)
		requireAdmitted([]*indexpb.Mutation{fresh}, 0)
	})
}
