package bench

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/bench/s3client"
	"github.com/tristore/tristore/internal/textfile"
)

// Target is an S3 service. Its JSON form is the line that `tristore dev --json` prints.
type Target struct {
	Endpoints []string `json:"endpoints"`
	Region    string   `json:"region"`
	Bucket    string   `json:"bucket"`
	AccessKey string   `json:"access_key"`
	SecretKey string   `json:"secret_key"`
	// SessionToken is empty for a permanent key.
	SessionToken string `json:"session_token"`
	// CABundle is the path of PEM certificates to trust in place of the system's.
	CABundle string `json:"ca_bundle"`
	// PIDs lists the server processes on this machine whose CPU time and memory are measured.
	PIDs []int `json:"pids"`
}

// ReadTarget decodes the first JSON value of input, without waiting for the end of input.
func ReadTarget(input io.Reader) (Target, error) {
	var target Target
	if err := json.NewDecoder(textfile.NewReader(input)).Decode(&target); err != nil {
		return target, fmt.Errorf("decode target, which must be JSON as printed by `tristore dev --json`: %w", err)
	}
	return target, nil
}

// LoadEnvironmentTarget returns the fields that the standard AWS variables and TRISTORE_BUCKET set.
func LoadEnvironmentTarget() Target {
	return Target{
		Endpoints:    strings.FieldsFunc(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")), func(r rune) bool { return r == ',' }),
		Region:       cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Bucket:       os.Getenv("TRISTORE_BUCKET"),
		AccessKey:    os.Getenv("AWS_ACCESS_KEY_ID"),
		SecretKey:    os.Getenv("AWS_SECRET_ACCESS_KEY"),
		SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
		CABundle:     os.Getenv("AWS_CA_BUNDLE"),
	}
}

// WithDefaults returns the target with each empty field taken from defaults, except the session token of another access key.
func (t Target) WithDefaults(defaults Target) Target {
	if len(t.Endpoints) == 0 {
		t.Endpoints = defaults.Endpoints
	}
	if len(t.PIDs) == 0 {
		t.PIDs = defaults.PIDs
	}
	t.Region = cmp.Or(t.Region, defaults.Region)
	t.Bucket = cmp.Or(t.Bucket, defaults.Bucket)
	if t.AccessKey == "" || t.AccessKey == defaults.AccessKey {
		t.SessionToken = cmp.Or(t.SessionToken, defaults.SessionToken)
	}
	t.AccessKey = cmp.Or(t.AccessKey, defaults.AccessKey)
	t.SecretKey = cmp.Or(t.SecretKey, defaults.SecretKey)
	t.CABundle = cmp.Or(t.CABundle, defaults.CABundle)
	return t
}

// NewClientConfig checks that the target is complete.
func (t Target) NewClientConfig(timeout time.Duration) (s3client.Config, error) {
	config := s3client.Config{Endpoints: t.Endpoints, Region: cmp.Or(t.Region, "us-east-1"), Bucket: t.Bucket,
		AccessKey: t.AccessKey, SecretKey: t.SecretKey, SessionToken: t.SessionToken, Timeout: cmp.Or(timeout, DefaultTimeout)}
	switch {
	case len(t.Endpoints) == 0:
		return config, errors.New("no endpoint: set --target, --endpoint or AWS_ENDPOINT_URL")
	case t.Bucket == "":
		return config, errors.New("no bucket: set --target, --bucket or TRISTORE_BUCKET")
	case t.AccessKey == "" || t.SecretKey == "":
		return config, errors.New("no credentials: set --target, --access-key and --secret-key, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case t.CABundle == "":
		return config, nil
	}
	certificates, err := textfile.Read(t.CABundle)
	if err != nil {
		return config, fmt.Errorf("read CA bundle: %w", err)
	}
	config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
	if !config.TLS.RootCAs.AppendCertsFromPEM(certificates) {
		return config, fmt.Errorf("CA bundle %s holds no PEM certificate", t.CABundle)
	}
	return config, nil
}
