// Package recovery tests the recovery of lost metadata from checkpoints, the change log and surviving replicas.
package recovery
