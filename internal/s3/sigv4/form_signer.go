package sigv4

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"time"
)

// PresignForm returns the fields of a POST form that may write key in bucket during lifetime.
func (s *Signer) PresignForm(bucket, key string, lifetime time.Duration, now time.Time) (map[string]string, error) {
	timestamp := now.UTC().Format(TimeFormat)
	signingKey := s.getKey(timestamp)
	fields := map[string]string{
		"key": key, "x-amz-algorithm": Algorithm, "x-amz-credential": s.accessKeyID + "/" + signingKey.scope, "x-amz-date": timestamp,
	}
	if s.sessionToken != "" {
		fields["x-amz-security-token"] = s.sessionToken
	}
	conditions := []map[string]string{{"bucket": bucket}}
	for name, value := range fields {
		conditions = append(conditions, map[string]string{name: value})
	}
	policy, err := json.Marshal(map[string]any{"expiration": now.Add(lifetime).UTC().Format(time.RFC3339), "conditions": conditions})
	if err != nil {
		return nil, err
	}
	fields["policy"] = base64.StdEncoding.EncodeToString(policy)
	policySignature := signingKey.signPolicy(fields["policy"])
	fields["x-amz-signature"] = hex.EncodeToString(policySignature[:])
	return fields, nil
}
