package maintenance

import (
	"testing"
	"time"

	"github.com/tristore/tristore/internal/drive"
)

func TestFileQuarantineThatStartsInTheFutureBeginsAgain(t *testing.T) {
	shard, now := drive.Shard{ExtentID: 1}, time.Unix(1000, 0)
	quarantine := FileQuarantine{shard: now.Add(time.Hour)}
	if quarantine.HasBegun(shard, now) {
		t.Error("HasBegun is true for a start after now, expected false")
	}
	quarantine.Add(shard, now)
	if !quarantine.HasBegun(shard, now) || !quarantine[shard].Equal(now) {
		t.Errorf("the start is %v, expected %v", quarantine[shard], now)
	}
}
