package state

import (
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/control/controlpb"
)

// renewExtents moves the writer's sealed extents to the current epoch, and returns their rows. It omits a
// quarantined extent, whose proof holds only as long as no commit can refer to it with a later epoch.
func (m *Machine) renewExtents(writer Writer, renewal *controlpb.Renewal) (*controlpb.Result, error) {
	result := &controlpb.Result{}
	for _, extentID := range renewal.ExtentIds {
		previous, err := ReadExtent(writer, extentID)
		if err != nil {
			return nil, err
		}
		if previous.GetState() != clusterpb.Extent_SEALED || previous.WriterId != renewal.WriterId {
			continue
		}
		next := previous.CloneVT()
		next.Epoch = m.workingMap.Header.Epoch
		if err := m.storeExtent(writer, previous, next); err != nil {
			return nil, err
		}
		result.Extents = append(result.Extents, next)
	}
	return result, nil
}
