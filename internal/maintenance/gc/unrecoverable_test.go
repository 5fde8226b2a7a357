package gc

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPauseGrowsWithRepeatedSearchesOfAnExtent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for searchCount, expectedHours := range []int{0, 0, 1, 2, 3, 4, 4} {
			searcher := indexSearcher{searchCounts: map[searchedExtent]int{{}: searchCount}, lastEndTime: time.Now(), lastDuration: time.Hour}
			actualHours := 0
			for ; !searcher.hasPauseEnded(searchedExtent{}); actualHours++ {
				time.Sleep(time.Hour)
			}
			if actualHours != expectedHours {
				t.Errorf("the pause after %d searches of one hour is %d hours, expected %d", searchCount, actualHours, expectedHours)
			}
		}
	})
}
