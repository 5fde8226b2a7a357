package maintenance

import (
	"context"
	"time"
)

// minSurveyInterval lets concurrent callers share one survey.
const minSurveyInterval = time.Second

// LogSurveyor returns the age of the oldest change that the log of the index lacks, from the leaders of its ranges.
// The lag is unknown unless coversAllKeys.
type LogSurveyor func(context.Context) (lag time.Duration, coversAllKeys bool)

// LogProgress holds a time before which the log has every change of the index. Control knows only the lags of the
// leaders that it hears, so its silence proves nothing. It is safe for concurrent use.
type LogProgress struct {
	survey LogSurveyor
	// semaphore guards the other fields. Unlike a mutex, a channel lets a simulated clock advance.
	semaphore chan struct{}
	// completeTime is zero until a survey has covered all keys.
	completeTime, surveyEndTime time.Time
}

// NewLogProgress returns a LogProgress without evidence.
func NewLogProgress(survey LogSurveyor) *LogProgress {
	return &LogProgress{survey: survey, semaphore: make(chan struct{}, 1)}
}

// CheckLag reports whether isAcceptable holds for an upper bound of the current lag of the log. It begins a survey only if
// the earlier ones do not suffice, so a node needs about one per quarantine_period.
func (p *LogProgress) CheckLag(ctx context.Context, isAcceptable func(maxLag time.Duration) bool) bool {
	select {
	case p.semaphore <- struct{}{}:
		defer func() { <-p.semaphore }()
	case <-ctx.Done():
		return false
	}
	hasEvidence := func() bool { return !p.completeTime.IsZero() && isAcceptable(time.Since(p.completeTime)) }
	if !hasEvidence() && time.Since(p.surveyEndTime) >= minSurveyInterval {
		startTime := time.Now()
		if lag, coversAllKeys := p.survey(ctx); coversAllKeys && startTime.Add(-lag).After(p.completeTime) {
			p.completeTime = startTime.Add(-lag)
		}
		p.surveyEndTime = time.Now()
	}
	return hasEvidence()
}
