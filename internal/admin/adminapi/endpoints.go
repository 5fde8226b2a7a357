// Package adminapi defines the HTTP JSON API of a node's admin listener, and its client.
//
// Every request carries an administrator's access key as basic authentication, or the admin certificate as its
// TLS client certificate. A successful response has status 200; any other has an ErrorResponse as its body, except for status 401.
// Drive, extent and range IDs are strings of 16 hexadecimal digits, because they exceed the integer
// range of JavaScript. Times are RFC 3339.
package adminapi

import (
	"fmt"
	"net/http"
)

// PathPrefix precedes the path of every endpoint.
const PathPrefix = "/api/v1/"

// RequestIDHeader is the response header with the request_id of an audit record.
const RequestIDHeader = "X-Request-Id"

// Endpoint describes one operation. The request of a GET endpoint is Empty and is not sent.
type Endpoint[Request, Response any] struct {
	Method, Path string
	// IsAudited is set if the operation changes the cluster. The node logs each such request.
	IsAudited bool
}

const audited, notAudited = true, false

// Empty is a request or response without fields.
type Empty struct{}

// ErrorResponse is the body of a failed request.
type ErrorResponse struct {
	Error string `json:"error"`
}

// The endpoints. They are never modified.
var (
	GetStatus   = Endpoint[Empty, Status]{http.MethodGet, "status", notAudited}
	GetTraffic  = Endpoint[Empty, Traffic]{http.MethodGet, "traffic", notAudited}
	ReadTrace   = Endpoint[TraceRequest, TraceBatch]{http.MethodPost, "trace", notAudited}
	ListNodes   = Endpoint[Empty, NodeList]{http.MethodGet, "nodes", notAudited}
	ListBuckets = Endpoint[Empty, BucketList]{http.MethodGet, "buckets", notAudited}
	ListRanges  = Endpoint[Empty, RangeList]{http.MethodGet, "ranges", notAudited}
	SplitRanges = Endpoint[SplitRequest, Empty]{http.MethodPost, "ranges/split", audited}

	GetSettings    = Endpoint[Empty, Settings]{http.MethodGet, "settings", notAudited}
	ChangeSettings = Endpoint[Settings, Settings]{http.MethodPost, "settings", audited}

	CheckStop      = Endpoint[TargetRequest, SafetyResult]{http.MethodPost, "safe-to-stop", notAudited}
	CheckRemove    = Endpoint[TargetRequest, SafetyResult]{http.MethodPost, "safe-to-remove", notAudited}
	PrepareStop    = Endpoint[TargetRequest, StopPreparation]{http.MethodPost, "prepare-stop", audited}
	SetMaintenance = Endpoint[MaintenanceRequest, Change]{http.MethodPost, "maintenance", audited}
	Drain          = Endpoint[DrainRequest, DrainResponse]{http.MethodPost, "drain", audited}
	Activate       = Endpoint[ActivateRequest, Change]{http.MethodPost, "activate", audited}
	Remove         = Endpoint[RemoveRequest, Change]{http.MethodPost, "remove", audited}
	DeclareLost    = Endpoint[SiteLostRequest, Change]{http.MethodPost, "site-lost", audited}

	LocateObject = Endpoint[ObjectRequest, ObjectLocation]{http.MethodPost, "object", notAudited}
	ListDamaged  = Endpoint[Empty, DamageReport]{http.MethodGet, "damaged", notAudited}
	Audit        = Endpoint[Empty, AuditReport]{http.MethodGet, "audit", notAudited}
	StartScrub   = Endpoint[Empty, Empty]{http.MethodPost, "scrub", audited}
	CountUploads = Endpoint[Empty, UploadUsage]{http.MethodGet, "uploads", notAudited}

	ListKeys  = Endpoint[Empty, KeyList]{http.MethodGet, "keys", notAudited}
	CreateKey = Endpoint[AccessKey, AccessKey]{http.MethodPost, "keys", audited}
	RotateKey = Endpoint[KeyRequest, AccessKey]{http.MethodPost, "keys/rotate", audited}
	RevokeKey = Endpoint[KeyRequest, Revocation]{http.MethodPost, "keys/revoke", audited}
	ScopeKey  = Endpoint[ScopeRequest, AccessKey]{http.MethodPost, "keys/scope", audited}

	PutRole        = Endpoint[RoleRequest, AccessKey]{http.MethodPost, "roles", audited}
	RevokeSessions = Endpoint[SessionRequest, AccessKey]{http.MethodPost, "keys/revoke-sessions", audited}
)

// FormatID formats a drive, extent or range ID.
func FormatID(id uint64) string { return fmt.Sprintf("%016x", id) }
