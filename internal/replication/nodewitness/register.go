package nodewitness

import (
	pb "github.com/tristore/tristore/internal/replication/replicationpb"
)

// registerView is what one run of a store knows of a register.
type registerView struct {
	// comparedRunID is the run of the register's last counter that the store has.
	comparedRunID uint64
	// recordedCount is the count of this run that the register holds, or 0. It has then agreed with this run.
	recordedCount uint64
	// needsDeletion is set if the register contradicts the store or is no longer used, and isDeleted once it is gone.
	needsDeletion, isDeleted bool
}

func (v *registerView) makeRequest(registerID uint64, counter *pb.SyncCounter) *pb.RegisterRequest {
	return &pb.RegisterRequest{RegisterId: registerID, Deletes: v.needsDeletion, Counter: counter, ReplacedRunId: v.comparedRunID}
}

// handleResponse takes the answer to a request with the counter sent. It returns the register's counter if the store
// lacks it. Such a register is deleted and not overwritten, so that it never agrees with either history.
func (v *registerView) handleResponse(response *pb.RegisterState, sent *pb.SyncCounter, hasEarlierCounter func(*pb.SyncCounter) bool) (lost *pb.SyncCounter) {
	switch stored := response.Counter; {
	case response.RegisterId == 0:
		v.isDeleted = true
	case stored.GetRunId() == sent.RunId && stored.SyncCount <= sent.SyncCount:
		v.recordedCount = stored.SyncCount
	case stored == nil || hasEarlierCounter(stored):
		v.comparedRunID = stored.GetRunId()
	default:
		v.needsDeletion = true
		return stored
	}
	return nil
}

// isRecorded reports whether the register can prove no copy of the store from before syncCount.
func (v *registerView) isRecorded(syncCount uint64) bool {
	return v.isDeleted || v.recordedCount >= syncCount
}

func (v *registerView) hasAgreed() bool { return v.recordedCount > 0 }
