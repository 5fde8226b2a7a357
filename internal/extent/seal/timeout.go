package seal

import (
	"context"
	"time"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/timing"
)

const (
	// surveyTimeout bounds one read or verification of at most drive.MaxRequestBlocks, apart from its wait for repair_bytes_per_second.
	surveyTimeout = 30 * time.Second
	// maxQueuedBytes is what other seals and rebuilds can have queued at a drive before a request.
	maxQueuedBytes = 64 * drive.MaxRequestBlocks * drive.BlockSize
)

// withSurveyTimeout returns the context of a request for shard. After surveyTimeout, it lasts as long as the drive is online
// and the rate limit explains the delay.
func (a *attempt) withSurveyTimeout(ctx context.Context, shard drive.Shard) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(surveyTimeout, func() {
		defer cancel()
		for remainingBytes := int64(maxQueuedBytes); remainingBytes > 0; {
			clusterMap := a.dependencies.Source.Map()
			bytesPerSecond := clusterMap.Settings().RepairBytesPerSecond
			if bytesPerSecond == 0 || !clusterMap.IsDriveOnline(shard.DriveID) || !timing.Sleep(ctx, time.Second) {
				return
			}
			remainingBytes -= int64(min(bytesPerSecond, maxQueuedBytes))
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}
