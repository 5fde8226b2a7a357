package harness

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/s3/sigv4"
)

// EnableVersioning enables versioning on the bucket of RunLoad.
func (c *Cluster) EnableVersioning(ctx context.Context) error {
	target := c.buildTarget(c.Describe().Nodes)
	body := strings.NewReader("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, target.Endpoints[0]+"/"+target.Bucket+"?versioning", body)
	if err != nil {
		return err
	}
	if err := sigv4.NewSigner(target.AccessKey, target.SecretKey, target.Region).Sign(request, sigv4.UnsignedPayload, time.Now()); err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("enable versioning on bucket %q: %s", target.Bucket, response.Status)
	}
	return nil
}
