package drive

import "context"

// ProbeDrives examines the directory of every open drive now, and returns the IDs of the drives that pass
// before ctx ends. Reports, by contrast, can be one CheckInterval old.
func (s *Service) ProbeDrives(ctx context.Context) (workingIDs []uint64) {
	type probeResult struct {
		driveID uint64
		err     error
	}
	s.mutex.RLock()
	results := make(chan probeResult, len(s.drives))
	probeCount := 0
	for _, opened := range s.drives {
		if opened.getFailure() == nil {
			probeCount++
			s.goroutines.Go(func() { results <- probeResult{opened.driveID, opened.checkAccess()} })
		}
	}
	s.mutex.RUnlock()
	for range probeCount {
		select {
		case result := <-results:
			if result.err == nil {
				workingIDs = append(workingIDs, result.driveID)
			}
		case <-ctx.Done():
			return workingIDs
		}
	}
	return workingIDs
}
