package maintenance

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestLogProgressSurveysOnlyWithoutSufficientEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		surveyCount := 0
		progress := NewLogProgress(func(context.Context) (time.Duration, bool) {
			surveyCount++
			return time.Second, true
		})
		for range 90 {
			if !progress.CheckLag(t.Context(), func(maxLag time.Duration) bool { return maxLag <= time.Hour }) {
				t.Fatal("a lag of 1 s was not accepted")
			}
			time.Sleep(time.Minute)
		}
		for range 10 {
			if progress.CheckLag(t.Context(), func(maxLag time.Duration) bool { return maxLag < time.Second }) {
				t.Fatal("a lag of 1 s was accepted as less than 1 s")
			}
		}
		if surveyCount != 3 {
			t.Errorf("%d surveys were made, expected two in 90 minutes, and one for the simultaneous calls", surveyCount)
		}
	})
}
