package devcluster

import (
	"path/filepath"

	"gopkg.in/natefinch/lumberjack.v2"
)

// maxLogMiB is the size at which a node's log is rotated.
const maxLogMiB = 32

// LogPath returns the file that receives the output of a node.
func (c *Cluster) LogPath(name string) string {
	return filepath.Join(c.directory, "logs", name+".log")
}

// nodeLog receives the standard output and standard error of a node through a pipe, so it includes panics.
type nodeLog struct{ lumberjack.Logger }

// openLog appends to the file at path, and keeps one rotated file beside it.
func openLog(path string) (*nodeLog, error) {
	log := &nodeLog{lumberjack.Logger{Filename: path, MaxSize: maxLogMiB, MaxBackups: 1}}
	_, err := log.Logger.Write(nil) // The first write opens the file.
	return log, err
}

// Write discards output that cannot be stored, such as on a full filesystem. After an error, os/exec
// would close the pipe, and SIGPIPE would terminate the node.
func (l *nodeLog) Write(output []byte) (int, error) {
	_, _ = l.Logger.Write(output)
	return len(output), nil
}
