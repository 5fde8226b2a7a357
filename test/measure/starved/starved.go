// Package starved measures the latency of the main job while a changing share of the processes is stopped
// and continued many times a second. It fails if the history violates a promise.
package starved

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tristore/tristore/internal/bench"
	"github.com/tristore/tristore/internal/bench/result"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/devcluster"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/timing"
	"github.com/tristore/tristore/test/harness"
	"github.com/tristore/tristore/test/harness/poll"
)

const (
	groupWidth = 36
	// outageSettleTime passes between the stop of a site and the warm-up.
	outageSettleTime = 10 * time.Second
	stoppedSite      = 2
)

type scenario struct {
	*harness.Cluster
	options                     harness.RoleOptions
	starvation                  *harness.Starvation
	putRate, sizeScale          float64
	warmUp, duration            time.Duration
	outageStart, outageDuration time.Duration
	failedDriveCount            int
	rangeCount                  int
	seed                        uint64
	isSiteDown, printTimeline   bool
	haproxyConfig               string
}

// Main parses the flags and runs the measurement.
func Main() {
	s := scenario{starvation: harness.AddStarvationFlags()}
	s.options.AddFlags(2, 3, 9, 4)
	flag.Float64Var(&s.putRate, "rate", 900, "PUT/s of the main workload")
	flag.Float64Var(&s.sizeScale, "size-scale", 1, "factor applied to the sizes of the photo mix")
	flag.DurationVar(&s.warmUp, "warm-up", 5*time.Second, "duration of the load before the stalls")
	flag.DurationVar(&s.duration, "duration", time.Minute, "duration of the measured load")
	flag.IntVar(&s.rangeCount, "ranges", 6, "index ranges that share the load")
	flag.Uint64Var(&s.seed, "seed", 1, "seed of the stalls and of the choice of processes")
	flag.BoolVar(&s.isSiteDown, "site-down", false, "stop the third site before the warm-up")
	flag.DurationVar(&s.outageStart, "outage-start", 10*time.Second, "time of the measured load at which -outage-duration begins and -failed-drives are deleted")
	flag.DurationVar(&s.outageDuration, "outage-duration", 0, "time for which the third site is stopped; the clients then use only the other sites")
	flag.IntVar(&s.failedDriveCount, "failed-drives", 0, "with -outage-duration, drives of the other sites that are deleted")
	flag.BoolVar(&s.printTimeline, "timeline", false, "print one line for each second")
	flag.StringVar(&s.haproxyConfig, "haproxy", "", "path of deploy/haproxy.cfg; the clients then use HTTPS, through one HAProxy in each site")
	harness.RunMain(&s.options.Options, func(ctx context.Context) error {
		if err := s.starvation.Validate(); err != nil {
			return err
		}
		if s.outageDuration > 0 && (s.isSiteDown || s.outageStart+s.outageDuration >= s.duration) {
			return fmt.Errorf("the outage ends at %v, expected before -duration %v and without -site-down", s.outageStart+s.outageDuration, s.duration)
		}
		s.options.Settings = map[string]string{"group_width": fmt.Sprint(groupWidth), "range_write_limit": "4000"}
		if s.haproxyConfig != "" {
			if err := harness.EnableHTTPS(&s.options.Layout, s.options.DataDirectory); err != nil {
				return err
			}
			// Every HTTP client of this process then trusts the certificate.
			if err := os.Setenv("SSL_CERT_FILE", s.options.CertificateFile); err != nil {
				return err
			}
		}
		return s.options.RunCluster(ctx, func(c *harness.Cluster) error {
			s.Cluster = c
			return s.run(ctx)
		})
	})
}

func (s *scenario) run(ctx context.Context) error {
	for _, group := range s.Control.Map().Groups {
		if len(group.DriveIds) < groupWidth {
			return fmt.Errorf("group %d has %d slots, expected %d; raise -nodes-per-site or -drives-per-node", group.Id, len(group.DriveIds), groupWidth)
		}
	}
	load := harness.Load{Workload: "main", SizeScale: s.sizeScale, HasZipfReads: true, Date: time.Now().UTC()}
	if err := s.splitRanges(ctx, load.Date); err != nil {
		return err
	}
	sites := s.Config.SiteNames()
	liveSites := sites[:]
	if s.isSiteDown {
		if err := s.SignalNodes(s.ListSiteNodes(sites[stoppedSite]), syscall.SIGSTOP); err != nil {
			return err
		}
		liveSites = sites[:stoppedSite]
		timing.Sleep(ctx, outageSettleTime)
	}
	clientSites := liveSites
	if s.outageDuration > 0 {
		clientSites = sites[:stoppedSite]
	}
	load.Nodes = s.ListSiteNodes(clientSites...)
	if s.haproxyConfig != "" {
		for siteIndex := range clientSites {
			endpoint, stop, err := s.startHAProxy(siteIndex)
			if err != nil {
				return err
			}
			defer stop()
			load.Endpoints = append(load.Endpoints, endpoint)
		}
	}
	load.Step = bench.Step{Rate: s.putRate, Duration: s.warmUp}
	if _, err := s.RunLoad(ctx, load); err != nil {
		return err
	}
	load.Step.Duration = s.duration
	return s.measureLoad(ctx, load, liveSites)
}

func (s *scenario) measureLoad(ctx context.Context, load harness.Load, liveSites []string) error {
	var measured *result.Result
	usage, err := s.MeasureUsage(ctx, load.Nodes, func() (err error) {
		measured, err = s.runStarvedLoad(ctx, load, liveSites)
		return err
	})
	if err != nil {
		return err
	}
	if s.printTimeline {
		measured.WriteTimeline(os.Stdout)
	}
	loadAverage, _ := os.ReadFile("/proc/loadavg") // The report is complete without it.
	err = s.CheckReadBack(ctx, load.Nodes)
	log.Printf("errors: %v; load average: %s", measured.ErrorCounts, loadAverage)
	usage.LogLoad(measured)
	if s.outageDuration > 0 {
		s.logOutagePeriods(measured)
	}
	return err
}

// splitRanges divides the users of date, whose names are hexadecimal hashes, into equal ranges.
func (s *scenario) splitRanges(ctx context.Context, date time.Time) error {
	client := index.NewClient(index.ClientConfig{Transport: s.Transport, Source: s.Control})
	defer client.Close()
	bucketID := s.Control.Map().FindBucket(devcluster.Bucket).GetId()
	var keys []index.Key
	for number := 1; number < s.rangeCount; number++ {
		keys = append(keys, index.Key{BucketID: bucketID, Name: fmt.Sprintf("%s/%04x", date.Format("2006/01/02"), number<<16/s.rangeCount)})
	}
	return client.Split(ctx, keys)
}

// startHAProxy uses a port after those of the nodes.
func (s *scenario) startHAProxy(siteIndex int) (endpoint string, stop func(), err error) {
	site := s.Config.SiteNames()[siteIndex]
	proxy := harness.HAProxy{
		TemplatePath: s.haproxyConfig, Directory: filepath.Join(s.options.DataDirectory, "haproxy-"+site), Site: site,
		Address: fmt.Sprint("127.0.0.1:", s.options.BasePort+3*len(s.Config.Nodes)+1+siteIndex), Log: os.Stderr,
	}
	if err := os.Mkdir(proxy.Directory, 0o700); err != nil {
		return "", nil, err
	}
	stop, err = proxy.Start(s.Config)
	if err != nil {
		return "", nil, err
	}
	return "https://" + proxy.Address, stop, poll.Retry(10*time.Second, 50*time.Millisecond, func() error {
		connection, err := net.Dial("tcp", proxy.Address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

// runStarvedLoad returns with all processes of liveSites running.
func (s *scenario) runStarvedLoad(ctx context.Context, load harness.Load, liveSites []string) (*result.Result, error) {
	leader, err := harness.FindBusiestLeader(ctx, load.Nodes)
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(slices.Clone(s.Config.Nodes), func(member config.Node) bool { return !slices.Contains(liveSites, member.Site) })
	var stalls sync.WaitGroup
	defer stalls.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	sendSignal := func(member config.Node, signal syscall.Signal) {
		if err := s.SignalNode(member.Name, signal); err != nil {
			cancel(err)
		}
	}
	// The outage holds outageMutex, so that the end of a stall does not resume a process of the stopped site.
	var outageMutex sync.RWMutex
	if s.outageDuration > 0 {
		stalls.Go(func() {
			if err := s.runOutage(ctx, &outageMutex); err != nil {
				cancel(err)
			}
		})
	}
	stalls.Go(func() {
		s.starvation.Run(ctx, s.seed, nodes, leader.Name, func(member config.Node, duration time.Duration) {
			if member.Site == s.Config.SiteNames()[stoppedSite] {
				outageMutex.RLock()
				defer outageMutex.RUnlock()
			}
			sendSignal(member, syscall.SIGSTOP)
			time.Sleep(duration)
			sendSignal(member, syscall.SIGCONT)
		})
	})
	measured, err := s.RunLoad(ctx, load)
	if err != nil {
		return nil, err
	}
	return measured, context.Cause(ctx)
}
