package harness

import (
	"github.com/prometheus/procfs"

	"github.com/tristore/tristore/internal/devcluster"
)

// ReadProcessorSeconds returns the CPU time that the process of member has used.
func ReadProcessorSeconds(member devcluster.NodeDescription) (float64, error) {
	process, err := procfs.NewProc(member.PID)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.CPUTime(), err
}
