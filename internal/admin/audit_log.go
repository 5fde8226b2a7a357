package admin

import (
	"encoding/json"
	"log/slog"
	"net/http"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

// writeAuditRecord logs who asked for which change, and the outcome. Refused requests are logged too.
func writeAuditRecord(logger *slog.Logger, r *http.Request, requestID string, request, response any, err error) {
	caller := getCaller(r.Context())
	outcome := slog.Any("error", err)
	if err == nil {
		outcome = slog.String("response", formatWithoutSecret(response))
	}
	logger.Info("admin audit", "request_id", requestID, "path", r.URL.Path, "access_key", caller.AccessKeyID, "client", r.RemoteAddr,
		"admin_certificate", caller.HasCertificate, "request", formatWithoutSecret(request), outcome)
}

func formatWithoutSecret(message any) string {
	if key, isKey := message.(adminapi.AccessKey); isKey {
		key.Secret = ""
		message = key
	}
	text, _ := json.Marshal(message) // every message of adminapi is encodable
	return string(text)
}
