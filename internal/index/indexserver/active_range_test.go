package indexserver

import (
	"errors"
	"log/slog"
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

func TestErrorOfASplitThatIsNotRetriedExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, active := &Server{ctx: t.Context(), config: Config{Logger: slog.New(slog.DiscardHandler)}}, &activeRange{}
		requireObstacleAfter := func(delay time.Duration, expected string) {
			t.Helper()
			time.Sleep(delay)
			if _, actual := active.describe(); actual != expected {
				t.Fatalf("obstacle is %q after %v, expected %q", actual, delay, expected)
			}
		}
		for range 3 {
			server.noteSplitError(active, errors.New("descriptor changed"))
			requireObstacleAfter(2*sizeCheckTicks*tickInterval, "descriptor changed")
		}
		requireObstacleAfter(splitErrorRetention, "")
		active.setObstacle(obstacleIndivisibleSize)
		requireObstacleAfter(2*splitErrorRetention, obstacleIndivisibleSize)
	})
}
