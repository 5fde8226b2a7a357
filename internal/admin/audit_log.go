package admin

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/url"
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

// writeAuditRecord logs who asked for which change, and the outcome. Refused requests are logged too.
func (s *Service) writeAuditRecord(r *http.Request, requestID string, request, response any, err error) {
	requester := getRequester(r.Context())
	outcome := slog.Any("error", err)
	if err == nil {
		outcome = slog.String("response", s.formatWithoutSecret(response))
	}
	s.Logger.Info("admin audit", "request_id", requestID, "path", r.URL.Path, "access_key", requester.AccessKeyID, "client", r.RemoteAddr,
		"admin_certificate", requester.HasCertificate, "request", s.formatWithoutSecret(request), outcome)
}

// formatWithoutSecret also omits the ID of an unknown key, which may be a misplaced secret.
func (s *Service) formatWithoutSecret(message any) string {
	keys := s.Control.Map().AccessKeys
	switch typed := message.(type) {
	case adminapi.AccessKey:
		typed.ID = keys[typed.ID].GetId()
		typed.Secret = ""
		message = typed
	case adminapi.Destination: // A refused URL may contain a password.
		message = adminapi.Destination{Name: typed.Name, Owner: typed.Owner, WebhookURL: formatOrigin(typed.WebhookURL), S3URL: formatOrigin(typed.S3URL),
			Replace: typed.Replace, ReplicatesVersionDeletions: typed.ReplicatesVersionDeletions, DeletionDelaySeconds: typed.DeletionDelaySeconds}
	case adminapi.KeyRequest:
		typed.ID = keys[typed.ID].GetId()
		message = typed
	case adminapi.SessionRequest:
		typed.ID = keys[typed.ID].GetId()
		message = typed
	case adminapi.RoleRequest:
		typed.Trust.AccessKeys = slices.Clone(typed.Trust.AccessKeys)
		for index, id := range typed.Trust.AccessKeys {
			typed.Trust.AccessKeys[index] = keys[id].GetId()
		}
		message = typed
	case adminapi.ScopeRequest:
		typed.ID = keys[typed.ID].GetId()
		message = typed
	}
	text, _ := json.Marshal(message) // every message of adminapi is encodable
	return string(text)
}

// formatOrigin returns the scheme and the host of a URL, or "" if it has none.
func formatOrigin(text string) string {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" {
		return ""
	}
	return parsed.Scheme + "://" + parsed.Host
}
