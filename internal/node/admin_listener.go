package node

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/net/netutil"

	"github.com/tristore/tristore/internal/admin"
	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/dashboard"
	"github.com/tristore/tristore/internal/extent/reader"
)

// Paths of the admin listener. Metrics, their targets and the two probes need no credentials.
const (
	MetricsPath       = "/metrics"
	ScrapeTargetsPath = adminapi.ScrapeTargetsPath
	LivenessPath      = adminapi.LivenessPath
	ReadinessPath     = "/readyz"
	// SessionPath signs in with POST, signs out with DELETE, and names the node with GET.
	SessionPath = adminapi.PathPrefix + "session"
	// FaultsPath accepts a PUT of Faults as JSON. It exists only in a development cluster.
	FaultsPath = "/faults"
)

const (
	maxFaultsBytes = 1 << 20
	// adminReadTimeout bounds the arrival of a request's head and body, and not its execution.
	adminReadTimeout    = 10 * time.Second
	maxAdminConnections = 2048
)

// startAdmin runs on every node, because nodes without an admin listener also report their traffic.
func (n *Node) startAdmin() {
	n.adminService = admin.NewService(admin.Config{
		Transport: n.Transport, Control: n.Control, Index: n.Index, Drives: n.Drives, LocalDrives: n.driveService,
		Reader:   n.startReader(reader.Config{Dependencies: n.buildExtentDependencies("admin"), Background: true}),
		Gatherer: n.registry, Recorder: &n.traceRecorder, AttestStores: n.attestStores, Now: n.Control.Now, Logger: n.logger,
		IndexServer: n.IndexServer, ControlServer: n.ControlServer, IsStopping: n.isStopping.Load,
		IndexBackup: n.indexBackup, ControlBackup: n.controlBackup, Jobs: n.jobRunner,
	})
	ctx, cancel := context.WithCancel(context.Background())
	n.goroutines.Go(func() { n.adminService.RunMonitor(ctx, n.registry) })
	n.goroutines.Go(func() { n.adminService.RunUsageMeter(ctx) })
	n.addCloser(cancel)
}

func (n *Node) startAdminListener() error {
	listener, err := n.listen("admin_address", n.self.AdminAddress)
	if err != nil {
		return err
	}
	listener = limitAdminConnections(listener)
	if credentials := n.environment.Credentials; credentials != nil {
		listener = optionalTLSListener{listener, newAdminTLSConfig(n.tlsConfig, credentials, n.self.AdminHost())}
	}
	n.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	n.registry.MustRegister(newExpiryGauge(n.tlsConfig))
	server := newAdminServer(n.newAdminHandler(), n.logger)
	n.serve(listener, server.Serve)
	n.addCloser(func() { _ = server.Close() }) // fails only for a listener that is already closed
	return nil
}

// newAdminServer ends keep-alive above half of the connection limit, so that idle connections cannot block the probes.
func newAdminServer(handler http.Handler, logger *slog.Logger) *http.Server {
	var connectionCount atomic.Int64
	keepAliveLimit := int64(computeAdminConnectionLimit() / 2)
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if connectionCount.Load() > keepAliveLimit {
				w.Header().Set("Connection", "close")
			}
			handler.ServeHTTP(w, r)
		}),
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				connectionCount.Add(1)
			case http.StateClosed, http.StateHijacked:
				connectionCount.Add(-1)
			}
		},
		ReadTimeout: adminReadTimeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		ConnContext: addConnToContext, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}

// limitAdminConnections keeps clients without credentials from taking the file descriptors that the stores need.
func limitAdminConnections(listener net.Listener) net.Listener {
	return netutil.LimitListener(listener, computeAdminConnectionLimit())
}

func computeAdminConnectionLimit() int {
	const limitDivisor = 8
	return min(maxAdminConnections, readDescriptorLimit()/limitDivisor)
}

// readDescriptorLimit returns the number of files and sockets that the process may have open.
func readDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// Gather implements prometheus.Gatherer for all metrics of the node.
func (n *Node) Gather() ([]*dto.MetricFamily, error) {
	return appendGatherer(appendGatherer(prometheus.Gatherers{n.registry}, n.indexStore), n.controlStore).Gather()
}

func (n *Node) newAdminHandler() http.Handler {
	private := http.NewServeMux()
	private.Handle(adminapi.PathPrefix, n.adminService.Handler())
	sessions := new(sessionTable)
	sessions.registerRoutes(private, n.self.Name)
	private.HandleFunc("/debug/pprof/", admin.RequireFullRights(pprof.Index))
	private.HandleFunc("/debug/pprof/profile", admin.RequireFullRights(pprof.Profile))
	private.HandleFunc("/debug/pprof/symbol", admin.RequireFullRights(pprof.Symbol))
	private.HandleFunc("/debug/pprof/trace", admin.RequireFullRights(pprof.Trace))
	if n.faults != nil {
		private.HandleFunc("PUT "+FaultsPath, admin.RequireFullRights(n.serveFaults))
	}

	public := http.NewServeMux()
	public.Handle("GET "+MetricsPath, promhttp.HandlerFor(n, promhttp.HandlerOpts{}))
	public.HandleFunc("GET "+ScrapeTargetsPath, n.serveScrapeTargets)
	public.HandleFunc("GET "+adminapi.WaitingNodesPath, n.serveWaitingNodes)
	public.HandleFunc("GET "+LivenessPath, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	public.HandleFunc("GET "+ReadinessPath, func(w http.ResponseWriter, _ *http.Request) {
		if err := n.CheckReady(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	// The sign-in page needs no credentials, but it asks for them, so it needs encryption.
	pages := http.NewServeMux()
	dashboard.Register(pages)
	pages.Handle("/", n.requireAdministrator(sessions, private))
	var guarded http.Handler = pages
	if n.environment.Credentials != nil {
		guarded = requireEncryption(n.logger, guarded)
	}
	public.Handle("/", guarded)
	return public
}

func (n *Node) serveFaults(w http.ResponseWriter, r *http.Request) {
	var faults Faults
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxFaultsBytes))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&faults)
	if err == nil {
		err = n.SetFaults(faults)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}
