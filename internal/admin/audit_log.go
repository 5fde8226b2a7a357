package admin

import (
	"encoding/json"
	"log/slog"
	"net/http"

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
	case adminapi.KeyRequest:
		typed.ID = keys[typed.ID].GetId()
		message = typed
	case adminapi.ScopeRequest:
		typed.ID = keys[typed.ID].GetId()
		message = typed
	}
	text, _ := json.Marshal(message) // every message of adminapi is encodable
	return string(text)
}
