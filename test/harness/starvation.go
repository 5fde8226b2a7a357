package harness

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/timing"
)

// Starvation models hosts that withhold their processors. A starved node alternates between running for an
// exponentially distributed time and stalling for a log-normally distributed time.
type Starvation struct {
	// IndexShare and StorageShare are shares of each site, and GatewayShare is a share of the cluster.
	IndexShare, StorageShare, GatewayShare float64
	// RotationInterval is the time after which other nodes are starved.
	RotationInterval               time.Duration
	MeanRun, MedianStall, MaxStall time.Duration
	StallSigma                     float64
}

// AddStarvationFlags defines the flags that set the result.
func AddStarvationFlags() *Starvation {
	s := &Starvation{}
	flag.Float64Var(&s.IndexShare, "index-share", 1.0/3, "starved share of each site's index nodes")
	flag.Float64Var(&s.StorageShare, "storage-share", 1.0/3, "starved share of each site's storage nodes")
	flag.Float64Var(&s.GatewayShare, "gateway-share", 0, "starved share of all gateways; a positive share starves at least one")
	flag.DurationVar(&s.RotationInterval, "rotation-interval", 30*time.Second, "time after which other nodes are starved")
	flag.DurationVar(&s.MeanRun, "mean-run", 50*time.Millisecond, "mean of the exponentially distributed time between two stalls")
	flag.DurationVar(&s.MedianStall, "median-stall", 15*time.Millisecond, "median of the log-normally distributed stalls")
	flag.Float64Var(&s.StallSigma, "stall-sigma", 1, "standard deviation of the logarithm of a stall; 0 gives constant stalls")
	flag.DurationVar(&s.MaxStall, "max-stall", 300*time.Millisecond, "upper limit of a stall")
	return s
}

// Validate checks the values of the flags.
func (s *Starvation) Validate() error {
	if min(s.IndexShare, s.StorageShare, s.GatewayShare) < 0 || max(s.IndexShare, s.StorageShare, s.GatewayShare) > 1 ||
		min(s.RotationInterval, s.MeanRun, s.MedianStall, s.MaxStall) <= 0 {
		return fmt.Errorf("starvation is %+v, expected shares from 0 to 1 and positive durations", *s)
	}
	return nil
}

// Run starves the nodes of SeparateRoles until ctx ends. stall must return when duration has passed.
// leaderName is among the first to be starved, because one node may lead all busy ranges.
func (s *Starvation) Run(ctx context.Context, seed uint64, nodes []config.Node, leaderName string, stall func(member config.Node, duration time.Duration)) {
	type poolKey struct {
		role config.Role
		site string
	}
	pools := map[poolKey][]config.Node{}
	for _, member := range nodes {
		key := poolKey{role: member.Roles[0]}
		if key.role != config.RoleGateway {
			key.site = member.Site
		}
		pools[key] = append(pools[key], member)
	}
	shares := map[config.Role]float64{config.RoleIndex: s.IndexShare, config.RoleStorage: s.StorageShare, config.RoleGateway: s.GatewayShare}
	startTime := time.Now()
	var tasks sync.WaitGroup
	for key, pool := range pools {
		if shares[key.role] == 0 {
			continue
		}
		starvedCount := max(1, int(math.Round(shares[key.role]*float64(len(pool)))))
		firstIndex := slices.IndexFunc(pool, func(member config.Node) bool { return member.Name == leaderName })
		if firstIndex < 0 {
			firstIndex = int(seed % uint64(len(pool)))
		}
		for index, member := range slices.Concat(pool[firstIndex:], pool[:firstIndex]) {
			random := rand.New(rand.NewPCG(seed, uint64(member.ID())))
			tasks.Go(func() {
				for timing.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(s.MeanRun))) {
					rotation := int(time.Since(startTime) / s.RotationInterval)
					if (index+rotation*starvedCount)%len(pool) < starvedCount {
						stall(member, time.Duration(min(float64(s.MaxStall), float64(s.MedianStall)*math.Exp(s.StallSigma*random.NormFloat64()))))
					}
				}
			})
		}
	}
	tasks.Wait()
}
