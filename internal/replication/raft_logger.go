package replication

import "fmt"

// raftLogger turns Raft's failed assertions into a store failure, and discards everything else:
// the host logs the events that matter with their group.
type raftLogger struct{}

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}
func (raftLogger) Error(...any)            {}
func (raftLogger) Errorf(string, ...any)   {}

func (l raftLogger) Fatal(arguments ...any)                 { l.Panic(arguments...) }
func (l raftLogger) Fatalf(format string, arguments ...any) { l.Panicf(format, arguments...) }

func (l raftLogger) Panicf(format string, arguments ...any) {
	l.Panic(fmt.Sprintf(format, arguments...))
}

func (raftLogger) Panic(arguments ...any) {
	failStoreOnError(fmt.Errorf("failed Raft assertion: %s", fmt.Sprint(arguments...)))
}
