package replicator

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/tristore/tristore/internal/s3/sigv4"
)

// withHeader sets header and tags as they are. The SDK's fields would reformat Expires.
func withHeader(header http.Header, tags url.Values) func(*s3.Options) {
	setHeader := func(ctx context.Context, input middleware.BuildInput, next middleware.BuildHandler) (middleware.BuildOutput, middleware.Metadata, error) {
		request := input.Request.(*smithyhttp.Request)
		maps.Copy(request.Header, header)
		if len(tags) > 0 {
			request.Header.Set("X-Amz-Tagging", strings.ReplaceAll(tags.Encode(), "+", "%20"))
		}
		return next.HandleBuild(ctx, input)
	}
	return s3.WithAPIOptions(func(stack *middleware.Stack) error {
		return stack.Build.Add(middleware.BuildMiddlewareFunc("SetHeader", setHeader), middleware.After)
	})
}

// requestSigner is the SDK's signer, unless a value has Unicode white space at an end. The SDK alone trims that.
type requestSigner struct{ s3.HTTPSignerV4 }

func newRequestSigner() requestSigner {
	return requestSigner{v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })}
}

func (s requestSigner) SignHTTP(
	ctx context.Context, credentials aws.Credentials, request *http.Request, payloadHash, service, region string, signingTime time.Time, options ...func(*v4.SignerOptions),
) error {
	if areAllHeaders(request.Header, func(_, value string) bool { return value == strings.TrimSpace(value) }) {
		return s.HTTPSignerV4.SignHTTP(ctx, credentials, request, payloadHash, service, region, signingTime, options...)
	}
	return sigv4.NewSigner(credentials.AccessKeyID, credentials.SecretAccessKey, region).Sign(request, payloadHash, signingTime)
}

// withUnsignedPayload lets a body stream. The signed Content-MD5 protects it.
var withUnsignedPayload = s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

// withRewrittenResponse passes the body of a response through rewrite before the SDK parses it.
func withRewrittenResponse(rewrite func([]byte) []byte) func(*s3.Options) {
	rewriteBody := func(ctx context.Context, input middleware.DeserializeInput, next middleware.DeserializeHandler) (middleware.DeserializeOutput, middleware.Metadata, error) {
		output, metadata, err := next.HandleDeserialize(ctx, input)
		if response, isHTTP := output.RawResponse.(*smithyhttp.Response); isHTTP && err == nil {
			var body []byte
			body, err = io.ReadAll(response.Body)
			response.Body.Close()
			response.Body = io.NopCloser(bytes.NewReader(rewrite(body)))
		}
		return output, metadata, err
	}
	return s3.WithAPIOptions(func(stack *middleware.Stack) error {
		return stack.Deserialize.Add(middleware.DeserializeMiddlewareFunc("RewriteBody", rewriteBody), middleware.After)
	})
}

var invalidReferencePattern = regexp.MustCompile(`(?i)&#x(0?[0-8bcef]|1[0-9a-f]|fff[ef]);`)

// withValidXML replaces the characters of a key that XML 1.0 forbids. The responses of multipart uploads have no URL encoding.
var withValidXML = withRewrittenResponse(func(body []byte) []byte { return invalidReferencePattern.ReplaceAll(body, []byte("\uFFFD")) })

// markerStorageClass identifies a delete marker in a listing with withMarkersAsVersions.
const markerStorageClass = "DELETE_MARKER"

var markerReplacer = strings.NewReplacer("<DeleteMarker>", "<Version>", "</DeleteMarker>", "<StorageClass>"+markerStorageClass+"</StorageClass></Version>")

// withMarkersAsVersions keeps the positions of delete markers, which the SDK would return in a separate list.
var withMarkersAsVersions = withRewrittenResponse(func(body []byte) []byte { return []byte(markerReplacer.Replace(string(body))) })
