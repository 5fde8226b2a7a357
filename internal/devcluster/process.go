package devcluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
)

// process is one run of "tristore server".
type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// computeProcessorShare returns the GOMAXPROCS of each of nodeCount nodes that share processorCount
// processors. A node that assumes the whole machine wakes an idle thread for almost every goroutine
// (journal/single-machine-roofline.md). One large transfer can use minProcessorCount.
func computeProcessorShare(processorCount, nodeCount int) int {
	const minProcessorCount = 4
	return min(processorCount, max(minProcessorCount, (processorCount+nodeCount-1)/nodeCount))
}

// StartNode starts a node that is not running. It does not wait for readiness.
func (c *Cluster) StartNode(name string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if existing := c.processes[name]; existing != nil && !existing.hasExited() {
		return fmt.Errorf("start node %s: process %d is still running", name, existing.command.Process.Pid)
	}
	log, err := openLog(c.LogPath(name))
	if err != nil {
		return err
	}
	command := exec.Command(c.options.Executable, "server", "--config", c.ConfigPath(), "--node", name)
	command.Stdout = log
	command.Stderr = log
	processorCount := c.options.ProcessorCounts[name]
	if processorCount == 0 {
		processorCount = computeProcessorShare(runtime.GOMAXPROCS(0), len(c.Config.Nodes))
	}
	// A later entry takes precedence, so GOMAXPROCS in the environment overrides the share.
	command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(processorCount)}, os.Environ()...)
	// The terminal's SIGINT reaches only the parent, and no node outlives a killed parent.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return errors.Join(fmt.Errorf("start node %s: %w", name, err), log.Close())
	}
	started := &process{command: command, exited: make(chan struct{})}
	c.processes[name] = started
	go func() {
		_ = command.Wait() // ProcessState has the outcome
		_ = log.Close()
		if c.options.OnNodeExit != nil && c.isServing.Load() {
			c.options.OnNodeExit(name, command.ProcessState)
		}
		close(started.exited)
	}()
	return nil
}

func (c *Cluster) findProcess(name string) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[name]
}

// SignalNode sends signal, such as SIGSTOP or SIGCONT, to the process of a node.
func (c *Cluster) SignalNode(name string, signal syscall.Signal) error {
	running := c.findProcess(name)
	if running == nil {
		return fmt.Errorf("signal node %s: it was never started", name)
	}
	if err := running.command.Process.Signal(signal); err != nil {
		return fmt.Errorf("signal node %s: %w", name, err)
	}
	return nil
}

// StopNode sends signal, SIGKILL, SIGTERM or SIGINT, to the process of a node and waits for its exit.
func (c *Cluster) StopNode(name string, signal syscall.Signal) error {
	if err := c.SignalNode(name, signal); err != nil {
		return err
	}
	_ = c.SignalNode(name, syscall.SIGCONT) // fails if the process has already exited
	c.WaitForExit(name)
	return nil
}

// WaitForExit returns when the process of a node that was started has exited.
func (c *Cluster) WaitForExit(name string) { <-c.findProcess(name).exited }

// checkRunning returns an error with the end of the log if the process of a node has exited.
func (c *Cluster) checkRunning(name string) error {
	running := c.findProcess(name)
	if !running.hasExited() {
		return nil
	}
	log, _ := os.ReadFile(c.LogPath(name)) // the error is complete without it
	log = bytes.TrimSpace(log)
	return fmt.Errorf("node %s ended with %v; %s ends with:\n%s",
		name, running.command.ProcessState, c.LogPath(name), log[bytes.LastIndexByte(log, '\n')+1:])
}
