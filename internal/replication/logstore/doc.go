// Package logstore is the Pebble store of a replication host: its keys, the Raft logs and their entries, and the
// batches and views through which a state machine reaches its rows. It has no goroutine of its own and sends no message.
// See docs/formats/replication.md.
package logstore
