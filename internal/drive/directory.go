package drive

import (
	"errors"
	"fmt"
	"sync"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive/drivefs"
)

// Stalls are counted in checks and not in elapsed time, so that a paused process does not attribute the delay to its drives.
const (
	slowCheckCount    = 3
	startupStallCount = 15
	failedStallCount  = 60
)

// directory follows one configured path, which holds different drives over time.
//
//   - A valid superblock of this cluster and node is opened.
//   - An empty directory is formatted as a new drive, unless it was a mount point and no longer is.
//   - Anything else is reported as a failure, is not modified, and is examined again at every check.
//   - A drive that failed by an I/O error is not opened again by this process. One that stalled is, once its I/O has ended.
type directory struct {
	service    *Service
	filesystem drivefs.FS

	// isSettled is false until the directory was seen empty, or is seen for the first time. That keeps
	// the format from racing with the end of a recursive deletion. Used only by the running check.
	isSettled bool

	mutex        sync.Mutex
	drive        *drive // The last drive that was opened here.
	failure      error  // Why no drive could be opened since.
	isMountPoint bool
	stallCount   int // Consecutive checks that found the drive stalled.
	slowCount    int
	runningCheck chan struct{}
}

// startCheck examines the directory on a new goroutine, unless the previous check has not returned. The
// channel is closed when the check ends.
func (c *directory) startCheck() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.drive
	if current != nil {
		isStalled, isSlow := current.scheduler.checkProgress()
		if c.stallCount++; !isStalled && c.runningCheck == nil {
			c.stallCount = 0
		}
		if c.slowCount++; !isSlow && c.runningCheck == nil {
			c.slowCount = 0
		}
		modificationStallCount := current.countModificationStall()
		if modificationStallCount >= slowCheckCount {
			c.slowCount = max(c.slowCount, slowCheckCount)
		}
		if c.stallCount >= failedStallCount {
			_ = current.fail(fmt.Errorf("%w: no I/O has completed for %v", errStalled, failedStallCount*CheckInterval))
		} else if modificationStallCount > failedStallCount {
			_ = current.fail(fmt.Errorf("%w: a write has not completed for %v", errStalled, failedStallCount*CheckInterval))
		} else if current.readStall.countCheck() >= failedStallCount {
			_ = current.fail(fmt.Errorf("%w: a read has not completed for %v", errStalled, failedStallCount*CheckInterval))
		}
	}
	if current == nil && c.failure == nil && c.runningCheck != nil {
		// The node's reports wait for every directory, so one that hangs at startup must not stay silent.
		if c.stallCount++; c.stallCount >= startupStallCount {
			c.failure = fmt.Errorf("directory %s has not answered for %v", c.filesystem.Path(), startupStallCount*CheckInterval)
		}
	}
	if c.runningCheck == nil {
		c.runningCheck = make(chan struct{})
		c.isSettled = c.isSettled || current == nil && c.failure == nil
		c.service.goroutines.Go(func() { c.finishCheck(c.check(current)) })
	}
	return c.runningCheck
}

func (c *directory) check(current *drive) (*drive, error) {
	if current != nil {
		if current.getFailure() == nil && current.checkAccess() == nil {
			current.closeIdleFiles()
			current.expireExtentDeletions()
		}
		if !current.isQuiescent() {
			return current, nil
		}
	}
	opened, err := c.open(current)
	if err != nil {
		return current, err
	}
	c.service.goroutines.Go(opened.measureShardBytes)
	opened.logger.Debug("drive opened")
	return opened, nil
}

func (c *directory) finishCheck(current *drive, failure error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isResourceShortage(failure) { // The next check decides.
		failure = c.failure
	}
	if failure != nil && c.failure == nil && current == nil && !errors.Is(failure, errServiceClosed) {
		c.service.config.Logger.Error("drive directory is unusable", "path", c.filesystem.Path(), "error", failure)
	}
	if current != c.drive {
		c.stallCount = 0
	}
	close(c.runningCheck)
	c.drive, c.failure, c.runningCheck = current, failure, nil
}

func (c *directory) open(previous *drive) (*drive, error) {
	clusterMap, nodeID := c.service.config.Source.Map(), c.service.config.Transport.NodeID()
	isSettled := c.isSettled
	c.isSettled = false
	volume, err := c.filesystem.Stat(".")
	if err != nil {
		return nil, err
	}
	isMountPoint := c.filesystem.IsMountPoint()
	loaded, staleCopy, err := loadSuperblock(c.filesystem)
	if errors.Is(err, errNoSuperblock) {
		if err := checkEmpty(c.filesystem); err != nil {
			return nil, err
		}
		if !isMountPoint && c.wasMountPoint(clusterMap, nodeID) {
			return nil, fmt.Errorf("directory %s was a mount point and is not mounted", c.filesystem.Path())
		}
		if !isSettled {
			c.isSettled = true
			return nil, fmt.Errorf("directory %s is empty, and becomes a new drive within %v", c.filesystem.Path(), CheckInterval)
		}
		if err := formatDrive(c.filesystem, nodeID, clusterMap.Header.ClusterId); err != nil {
			return nil, fmt.Errorf("format drive: %w", err)
		}
		loaded, staleCopy, err = loadSuperblock(c.filesystem)
	}
	switch {
	case err != nil:
		return nil, err
	case loaded.clusterID != clusterMap.Header.ClusterId:
		return nil, fmt.Errorf("directory %s holds a drive of cluster %016x, and this is cluster %016x", c.filesystem.Path(), loaded.clusterID, clusterMap.Header.ClusterId)
	case loaded.nodeID != nodeID:
		return nil, fmt.Errorf("directory %s holds a drive of node %q (ID %d)", c.filesystem.Path(), clusterMap.Nodes[loaded.nodeID].GetName(), loaded.nodeID)
	case previous != nil && previous.driveID == loaded.driveID && !previous.canReopen():
		return nil, previous.getFailure()
	}
	if err := checkWritable(c.filesystem); err != nil {
		return nil, err
	}
	opened, err := openDrive(&c.service.environment, c.filesystem, volume, loaded, staleCopy)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	c.isMountPoint = isMountPoint
	c.mutex.Unlock()
	return opened, c.service.addDrive(opened)
}

// wasMountPoint reports whether this process or the cluster map knows the path as a mount point. A
// removed drive counts: its removal does not make the parent filesystem a drive.
func (c *directory) wasMountPoint(clusterMap *cluster.Map, nodeID uint32) bool {
	for _, known := range clusterMap.Drives {
		if known.MountPoint && known.NodeId == nodeID && known.Path == c.filesystem.Path() {
			return true
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isMountPoint
}

// buildReport returns nil before the first check has ended, and after the service was closed.
func (c *directory) buildReport() *clusterpb.DriveReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	report := &clusterpb.DriveReport{Path: c.filesystem.Path(), MountPoint: c.isMountPoint, Slow: c.slowCount >= slowCheckCount}
	failure := c.failure
	if d := c.drive; d != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		report.Id, report.OpeningId = d.driveID, d.openingID
		if !c.service.config.OmitsDeviceIDs {
			report.DeviceId = d.volume.DeviceID
		}
		report.CapacityBytes, report.AvailableBytes = uint64(d.volume.CapacityBytes), uint64(d.volume.AvailableBytes)
		report.Full = d.volume.AvailableBytes < d.computeReserve(d.volume, ClassClient)+d.refusedBytes
		if lacksInodes(d.volume, ClassClient) {
			report.Full = true
			report.AvailableBytes = 0
		}
		for _, groupBytes := range d.groupBytes {
			report.ShardBytes += uint64(max(groupBytes, 0))
		}
		if failure == nil {
			failure = d.failure
		}
	} else if failure == nil {
		return nil
	}
	if errors.Is(failure, errServiceClosed) {
		return nil
	}
	if failure != nil {
		report.Failure = failure.Error()
	}
	return report
}
