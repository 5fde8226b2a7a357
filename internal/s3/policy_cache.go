package s3

import (
	"runtime"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/tristore/tristore/internal/policy"
)

// maxCachedSessionPolicies is far above the number of distinct documents if they use ${sub}.
const maxCachedSessionPolicies = 256

// sessionPolicyCache holds compiled session policies by their text.
type sessionPolicyCache struct {
	policies   sync.Map
	storeCount atomic.Uint64
}

func (c *sessionPolicyCache) getPolicy(document string) (*policy.Policy, error) {
	if cached, found := c.policies.Load(document); found {
		return cached.(*policy.Policy), nil
	}
	compiled, err := policy.Parse(policy.KindSession, document)
	if err != nil {
		return nil, err
	}
	if c.storeCount.Add(1)%maxCachedSessionPolicies == 0 {
		c.policies.Clear()
	}
	c.policies.Store(document, compiled)
	return compiled, nil
}

// policyCache holds the compiled policy of each immutable Row of the cluster map for as long as that row is reachable.
type policyCache[Row any] struct {
	policies sync.Map // From weak.Pointer[Row] to *policy.Policy.
}

func (c *policyCache[Row]) getPolicy(row *Row, compile func() (*policy.Policy, error)) (*policy.Policy, error) {
	pointer := weak.Make(row)
	if cached, found := c.policies.Load(pointer); found {
		return cached.(*policy.Policy), nil
	}
	compiled, err := compile()
	if err != nil {
		return nil, err
	}
	if _, found := c.policies.LoadOrStore(pointer, compiled); !found {
		// The cleanup must not reach the handler, which holds the map and therefore row.
		cache := weak.Make(c)
		runtime.AddCleanup(row, func(pointer weak.Pointer[Row]) {
			if c := cache.Value(); c != nil {
				c.policies.Delete(pointer)
			}
		}, pointer)
	}
	return compiled, nil
}
