package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/control"
	controlclient "github.com/tristore/tristore/internal/control/client"
	controlserver "github.com/tristore/tristore/internal/control/server"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent/reader"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexserver"
	"github.com/tristore/tristore/internal/index/usagemeter"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/maintenance/backup"
	"github.com/tristore/tristore/internal/rpc"
	"github.com/tristore/tristore/internal/trace"
)

const (
	maxRequestBytes = 1 << 20
	// requestTimeout bounds every request except those that scan stored data.
	requestTimeout = 15 * time.Second
	noTimeout      = time.Duration(0)
)

var (
	errInvalid  = errors.New("invalid request")
	errNotFound = errors.New("not found")
	errRefused  = errors.New("refused")
	// A removed node cannot learn the result of its command, because control refuses it.
	errSelfRemoval = errors.New("a node cannot remove itself; send the request to another node")
)

// Config configures a Service.
type Config struct {
	Transport *rpc.Transport
	Control   *controlclient.Client
	Index     *index.Client
	Drives    *drive.Client
	Reader    *reader.Reader
	// LocalDrives is nil on a node without the storage role.
	LocalDrives *drive.Service
	// Jobs is nil on a node without the gateway role.
	Jobs *jobs.Runner
	// Gatherer provides the node's S3 metrics.
	Gatherer prometheus.Gatherer
	// Recorder provides the node's S3 requests.
	Recorder *trace.Recorder
	// IndexServer and ControlServer return the node's stores, or nil for one that is not open.
	IndexServer                func() *indexserver.Server
	ControlServer              func() *controlserver.Server
	IndexBackup, ControlBackup *backup.Service
	// IsStopping reports whether the node has begun to shut down.
	IsStopping func() bool
	// AttestStores attests the node's index and control stores, and returns the replicas confirmed.
	AttestStores func(releasesWitnesses bool) (int, error)
	Now          func() time.Time
	Logger       *slog.Logger
}

// Service implements the admin API on one node.
type Service struct {
	Config
	usageMeter     *usagemeter.Meter
	trafficHistory trafficHistory
}

// NewService registers the node-to-node handlers. The service has no goroutine of its own.
func NewService(config Config) *Service {
	service := &Service{Config: config, usageMeter: usagemeter.New(config.Logger)}
	getTrafficMethod.Handle(config.Transport, service.measureLocalTraffic)
	readTraceMethod.Handle(config.Transport, service.readLocalTrace)
	attestMethod.Handle(config.Transport, service.attestStores)
	reportIndexStoreMethod.Handle(config.Transport, service.reportIndexStore)
	reportControlStoreMethod.Handle(config.Transport, service.reportControlStore)
	relayReportMethod.Handle(config.Transport, service.fetchReportDirectly)
	reportUsageMethod.Handle(config.Transport, service.reportUsage)
	reportJobsMethod.Handle(config.Transport, service.reportJobs)
	pingMethod.Handle(config.Transport, service.handlePing)
	return service
}

// Handler serves the paths under adminapi.PathPrefix.
func (s *Service) Handler() http.Handler {
	routes := router{http.NewServeMux(), s}
	addRoute(routes, adminapi.GetStatus, requestTimeout, s.getStatus)
	addRoute(routes, adminapi.GetTraffic, requestTimeout, s.getTraffic)
	addRoute(routes, adminapi.ReadTrace, requestTimeout, s.readTrace)
	addRoute(routes, adminapi.ListNodes, requestTimeout, s.listNodes)
	addRoute(routes, adminapi.ListBuckets, requestTimeout, s.listBuckets)
	addRoute(routes, adminapi.ListRanges, requestTimeout, s.listRanges)
	addRoute(routes, adminapi.SplitRanges, time.Minute, s.splitRanges)
	addRoute(routes, adminapi.GetSettings, requestTimeout, s.getSettings)
	addRoute(routes, adminapi.ChangeSettings, requestTimeout, s.changeSettings)
	addRoute(routes, adminapi.CheckStop, requestTimeout, s.checkStop)
	addRoute(routes, adminapi.CheckRemove, requestTimeout, s.checkRemove)
	addRoute(routes, adminapi.PrepareStop, requestTimeout, s.prepareStop)
	addRoute(routes, adminapi.SetMaintenance, requestTimeout, s.setMaintenance)
	addRoute(routes, adminapi.Drain, requestTimeout, s.drain)
	addRoute(routes, adminapi.Activate, requestTimeout, s.activate)
	addRoute(routes, adminapi.Remove, requestTimeout, s.remove)
	addRoute(routes, adminapi.DeclareLost, requestTimeout, s.declareSiteLost)
	addRoute(routes, adminapi.LocateObject, noTimeout, s.locateObject)
	addRoute(routes, adminapi.ListDamaged, noTimeout, s.listDamagedObjects)
	addRoute(routes, adminapi.Audit, noTimeout, s.auditIndex)
	addRoute(routes, adminapi.StartScrub, requestTimeout, s.startScrub)
	addRoute(routes, adminapi.GetErasure, requestTimeout, s.getErasure)
	addRoute(routes, adminapi.StartErasure, requestTimeout, s.startErasure)
	addRoute(routes, adminapi.ResetTime, requestTimeout, s.resetTime)
	addRoute(routes, adminapi.CountUploads, time.Minute, s.countUploads)
	addRoute(routes, adminapi.ListDestinations, requestTimeout, s.listDestinations)
	addRoute(routes, adminapi.AddDestination, requestTimeout, s.addDestination)
	addRoute(routes, adminapi.RemoveDestination, requestTimeout, s.removeDestination)
	addRoute(routes, adminapi.VerifyReplication, requestTimeout, s.verifyReplication)
	addRoute(routes, adminapi.ListKeys, requestTimeout, s.listKeys)
	addRoute(routes, adminapi.CreateKey, requestTimeout, s.createKey)
	addRoute(routes, adminapi.RotateKey, requestTimeout, s.rotateKey)
	addRoute(routes, adminapi.RevokeKey, requestTimeout, s.revokeKey)
	addRoute(routes, adminapi.ScopeKey, requestTimeout, s.scopeKey)
	addRoute(routes, adminapi.PutRole, requestTimeout, s.putRole)
	addRoute(routes, adminapi.RevokeSessions, requestTimeout, s.revokeSessions)
	// A browser repeats basic credentials on requests that another site triggers.
	return http.NewCrossOriginProtection().Handler(routes.mux)
}

type router struct {
	mux     *http.ServeMux
	service *Service
}

// addRoute serves an endpoint.
func addRoute[Request, Response any](
	routes router, endpoint adminapi.Endpoint[Request, Response], timeout time.Duration,
	handler func(context.Context, Request) (Response, error),
) {
	needsFullRights := endpoint.IsAudited || endpoint.Path == adminapi.Audit.Path // An audit of the index stores its result.
	serve := func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		if timeout != noTimeout {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		var request Request
		var response Response
		err := decodeRequest(w, r, &request)
		switch {
		case needsFullRights && !getRequester(ctx).canChangeCluster():
			err = errReadOnly
		case err != nil:
			err = fmt.Errorf("%w: %w", errInvalid, err)
		default:
			response, err = handler(ctx, request)
			if !endpoint.IsAudited && routes.service.isRequesterRevoked(ctx) {
				err = errRevoked
			}
		}
		if endpoint.IsAudited {
			requestID := adminapi.FormatID(rand.Uint64())
			w.Header().Set(adminapi.RequestIDHeader, requestID)
			routes.service.writeAuditRecord(r, requestID, request, response, err)
		}
		writeResponse(w, response, err)
	}
	routes.mux.HandleFunc(endpoint.Method+" "+adminapi.PathPrefix+endpoint.Path, serve)
}

// decodeRequest refuses whatever it would have to ignore, because that may have been a restriction.
func decodeRequest(w http.ResponseWriter, r *http.Request, request any) error {
	if r.URL.RawQuery != "" {
		return errors.New("the URL has a query, expected all parameters in the JSON body")
	}
	if r.Method != http.MethodPost {
		return nil
	}
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(request); err != nil {
		return fmt.Errorf("decode the body of at most %d bytes: %w", maxRequestBytes, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("the body continues after its JSON value")
	}
	return nil
}

func writeResponse(w http.ResponseWriter, response any, err error) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if err != nil {
		w.WriteHeader(chooseHTTPStatus(err))
		response = adminapi.ErrorResponse{Error: err.Error()}
	}
	_ = json.NewEncoder(w).Encode(response) // fails only if the client has gone
}

func chooseHTTPStatus(err error) int {
	switch {
	case errors.Is(err, control.ErrNotArchived): // Unlike 503, it makes no client try the other nodes.
		return http.StatusGatewayTimeout
	case errors.Is(err, errInvalid):
		return http.StatusBadRequest
	case errors.Is(err, control.ErrForbidden):
		return http.StatusForbidden
	case errors.Is(err, errNotFound):
		return http.StatusNotFound
	case errors.Is(err, errRevoked):
		return http.StatusUnauthorized
	case errors.Is(err, errReadOnly), errors.Is(err, errNeedsCertificate):
		return http.StatusForbidden
	case errors.Is(err, errSelfRemoval):
		return http.StatusMisdirectedRequest
	case errors.Is(err, errRefused):
		return http.StatusConflict
	default:
		return http.StatusServiceUnavailable
	}
}

// callWithTimeout bounds one step of a request that has no timeout of its own.
func callWithTimeout[Result any](ctx context.Context, call func(context.Context) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return call(ctx)
}

// ensureList makes an empty list encode as [] and not as null.
func ensureList[Element any](list []Element) []Element {
	if list == nil {
		return []Element{}
	}
	return list
}
