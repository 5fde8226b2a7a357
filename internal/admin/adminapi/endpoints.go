// Package adminapi defines the HTTP JSON API of a node's admin listener, and its client.
//
// Every request carries an administrator's access key as basic authentication. A successful
// response has status 200; any other has an ErrorResponse as its body, except for status 401.
// Drive, extent and range IDs are strings of 16 hexadecimal digits, because they exceed the integer
// range of JavaScript. Times are RFC 3339.
package adminapi

import (
	"fmt"
	"net/http"
)

// PathPrefix precedes the path of every endpoint.
const PathPrefix = "/api/v1/"

// Endpoint describes one operation. The request of a GET endpoint is Empty and is not sent.
type Endpoint[Request, Response any] struct{ Method, Path string }

// Empty is a request or response without fields.
type Empty struct{}

// ErrorResponse is the body of a failed request.
type ErrorResponse struct {
	Error string `json:"error"`
}

// The endpoints. They are never modified.
var (
	GetStatus   = Endpoint[Empty, Status]{http.MethodGet, "status"}
	GetTraffic  = Endpoint[Empty, Traffic]{http.MethodGet, "traffic"}
	ListNodes   = Endpoint[Empty, NodeList]{http.MethodGet, "nodes"}
	ListRanges  = Endpoint[Empty, RangeList]{http.MethodGet, "ranges"}
	SplitRanges = Endpoint[SplitRequest, Empty]{http.MethodPost, "ranges/split"}

	GetSettings    = Endpoint[Empty, Settings]{http.MethodGet, "settings"}
	ChangeSettings = Endpoint[Settings, Settings]{http.MethodPost, "settings"}

	CheckStop      = Endpoint[TargetRequest, Verdict]{http.MethodPost, "safe-to-stop"}
	CheckRemove    = Endpoint[TargetRequest, Verdict]{http.MethodPost, "safe-to-remove"}
	SetMaintenance = Endpoint[MaintenanceRequest, Change]{http.MethodPost, "maintenance"}
	Drain          = Endpoint[DrainRequest, DrainResponse]{http.MethodPost, "drain"}
	Activate       = Endpoint[TargetRequest, Change]{http.MethodPost, "activate"}
	Remove         = Endpoint[RemoveRequest, Change]{http.MethodPost, "remove"}
	DeclareLost    = Endpoint[SiteLostRequest, Change]{http.MethodPost, "site-lost"}

	LocateObject = Endpoint[ObjectRequest, ObjectLocation]{http.MethodPost, "object"}
	ListDamaged  = Endpoint[Empty, DamageReport]{http.MethodGet, "damaged"}
	Audit        = Endpoint[Empty, AuditReport]{http.MethodGet, "audit"}
	StartScrub   = Endpoint[Empty, Empty]{http.MethodPost, "scrub"}
	CountUploads = Endpoint[Empty, UploadUsage]{http.MethodGet, "uploads"}

	ListKeys  = Endpoint[Empty, KeyList]{http.MethodGet, "keys"}
	CreateKey = Endpoint[AccessKey, AccessKey]{http.MethodPost, "keys"}
	RotateKey = Endpoint[KeyRequest, AccessKey]{http.MethodPost, "keys/rotate"}
	RevokeKey = Endpoint[KeyRequest, AccessKey]{http.MethodPost, "keys/revoke"}
	ScopeKey  = Endpoint[ScopeRequest, AccessKey]{http.MethodPost, "keys/scope"}
)

// FormatID formats a drive, extent or range ID.
func FormatID(id uint64) string { return fmt.Sprintf("%016x", id) }
