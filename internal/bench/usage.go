package bench

import (
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tristore/tristore/internal/bench/result"
)

const usageSampleInterval = 200 * time.Millisecond

// usageMonitor measures the CPU time and resident memory of server processes, and this process's CPU time.
// A process that cannot be read, because it has exited or there is no /proc, adds nothing more.
type usageMonitor struct {
	pids []int

	mutex sync.Mutex
	// serverCPUSeconds and clientCPUSeconds hold the cumulative times at the last sample.
	serverCPUSeconds []float64
	clientCPUSeconds float64
	usage            result.Usage
}

func newUsageMonitor(pids []int) *usageMonitor {
	return &usageMonitor{pids: pids, serverCPUSeconds: make([]float64, len(pids))}
}

func (m *usageMonitor) sample() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var totalRSS int64
	for index, pid := range m.pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		status, err := process.Stat()
		if err != nil {
			continue
		}
		m.usage.ServerCPUSeconds += status.CPUTime() - m.serverCPUSeconds[index]
		m.serverCPUSeconds[index] = status.CPUTime()
		totalRSS += int64(status.ResidentMemory())
		m.usage.PeakProcessRSSBytes = max(m.usage.PeakProcessRSSBytes, int64(status.ResidentMemory()))
	}
	m.usage.PeakServerRSSBytes = max(m.usage.PeakServerRSSBytes, totalRSS)
	var own syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &own) == nil {
		seconds := time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()
		m.usage.ClientCPUSeconds += seconds - m.clientCPUSeconds
		m.clientCPUSeconds = seconds
	}
}

// collect returns the usage since the previous call.
func (m *usageMonitor) collect() result.Usage {
	m.sample()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	usage := m.usage
	m.usage = result.Usage{}
	return usage
}
