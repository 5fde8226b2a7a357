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
	return c.ConfigureBucket(ctx, http.MethodPut, "versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
}

// ConfigureBucket sends a request to a sub-resource of the bucket of RunLoad.
func (c *Cluster) ConfigureBucket(ctx context.Context, method, subresource, body string) error {
	target := c.buildTarget(c.Describe().Nodes)
	request, err := http.NewRequestWithContext(ctx, method, target.Endpoints[0]+"/"+target.Bucket+"?"+subresource, strings.NewReader(body))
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
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s /%s?%s: %s", method, target.Bucket, subresource, response.Status)
	}
	return nil
}
