package testcluster

import "sync/atomic"

// creationPermit implements identity.CreationPermit for a security directory that all nodes share.
type creationPermit struct{ isConsumed atomic.Bool }

func (p *creationPermit) IsValid() bool { return !p.isConsumed.Load() }

func (p *creationPermit) Consume() error {
	p.isConsumed.Store(true)
	return nil
}
