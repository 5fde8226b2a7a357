//go:build haproxy

package loadbalancer

import (
	"os"
	"os/exec"
	"testing"
)

func TestRefusedUploadDoesNotAffectTheNextRequest(t *testing.T) {
	c := startBalancedCluster(t)
	command := exec.CommandContext(t.Context(), "python3", "testdata/refused_uploads.py", c.Bucket)
	command.Env = append(os.Environ(), "AWS_ENDPOINT_URL="+c.endpoint, "AWS_CA_BUNDLE="+c.CertificateFile, "AWS_DEFAULT_REGION="+c.Region,
		"AWS_ACCESS_KEY_ID="+c.AccessKey, "AWS_SECRET_ACCESS_KEY="+c.SecretKey, "AWS_EC2_METADATA_DISABLED=true", "AWS_MAX_ATTEMPTS=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
}
