// Package correctness tests scripted faults of metadata, clocks and operators on whole clusters in virtual time.
package correctness
