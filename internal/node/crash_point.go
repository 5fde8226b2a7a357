package node

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	controlserver "github.com/tristore/tristore/internal/control/server"
	"github.com/tristore/tristore/internal/extent"
	"github.com/tristore/tristore/internal/fault"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/maintenance/gc"
	"github.com/tristore/tristore/internal/maintenance/repack"
	"github.com/tristore/tristore/internal/maintenance/repair"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/replication"
)

var faultPoints = slices.Concat(
	object.FaultPoints, extent.FaultPoints, index.FaultPoints, indexserver.FaultPoints, replication.FaultPoints,
	controlserver.FaultPoints, repair.FaultPoints, repack.FaultPoints, gc.FaultPoints, []fault.Point{gc.PointBeforeSearch, repack.PointAfterNameTable},
)

// crashTrigger kills the node's process at one fault point.
//
// Every request passes fault points, so those that do not match take no lock. One that matches holds the
// mutex while it kills the process. Once setPoint has returned, the previous point therefore causes no crash.
type crashTrigger struct {
	killProcess func()
	logger      *slog.Logger

	mutex sync.Mutex
	point atomic.Value // fault.Point
}

// setPoint replaces the point. An empty one disables the trigger.
func (t *crashTrigger) setPoint(point fault.Point) error {
	if point != "" && !slices.Contains(faultPoints, point) {
		return fmt.Errorf("crash_point is %q, expected one of %v", point, faultPoints)
	}
	if point != "" && t.killProcess == nil {
		return errors.New("crash_point needs a node with its own process")
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.point.Store(point)
	return nil
}

// reachPoint is a fault.Hook.
func (t *crashTrigger) reachPoint(point fault.Point) {
	if t.point.Load() != point {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.point.Load() == point {
		t.logger.Warn("killing the process at an injected crash point", "crash_point", point)
		t.killProcess()
	}
}
