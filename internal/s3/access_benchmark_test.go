package s3

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/s3/sigv4"
	"github.com/tristore/tristore/internal/session"
	"github.com/tristore/tristore/internal/session/sessionpb"
)

const phonePolicy = `{"Version":"2012-10-17","Statement":[` +
	`{"Effect":"Allow","Action":["s3:PutObject","s3:GetObject","s3:AbortMultipartUpload"],"Resource":"arn:aws:s3:::photos/????/??/??/${sub}/*"},` +
	`{"Effect":"Allow","Action":"s3:ListBucket","Resource":"arn:aws:s3:::photos","Condition":{"StringLike":{"s3:prefix":"????/??/??/${sub}/*"}}}]}`

// BenchmarkAdmission authenticates and authorizes a PUT. There are more sessions than any cache holds.
func BenchmarkAdmission(b *testing.B) {
	keys := []*clusterpb.AccessKey{
		{Id: "unrestricted"}, {Id: "scoped", Scopes: []*clusterpb.Scope{{Bucket: "photos", Put: true}}},
		{Id: "role", Role: new(clusterpb.Role), Policy: phonePolicy}, {Id: "federation"},
	}
	for _, key := range keys {
		key.Owner, key.Secret, key.ModifiedVersion = "root", "secret", 1
	}
	clusterMap, err := cluster.NewEmptyMap().Apply(&clusterpb.MapUpdate{Version: 1, Buckets: []*clusterpb.Bucket{{Id: 1, Name: "photos", Owner: "root"}}, AccessKeys: keys})
	if err != nil {
		b.Fatal(err)
	}
	for _, key := range keys {
		b.Run(key.Id, func(b *testing.B) {
			requests := make([]*http.Request, 50_000)
			for index := range requests {
				subject, credentials := fmt.Sprint("user-", index), session.Credentials{AccessKeyID: key.Id, SecretKey: key.Secret}
				requests[index] = httptest.NewRequest(http.MethodPut, "/photos/2027/01/10/"+subject+"/a.jpg", nil)
				if policy, hasSession := map[string]string{"role": "", "federation": phonePolicy}[key.Id]; hasSession {
					credentials, err = session.Issue(key, key.Secret, &sessionpb.Claims{Subject: subject, Policy: policy, ExpiresMs: time.Now().Add(time.Hour).UnixMilli()})
					requests[index].Header.Set("X-Amz-Security-Token", credentials.Token)
				}
				if err := errors.Join(err, sigv4.NewSigner(credentials.AccessKeyID, credentials.SecretKey, defaultRegion).Sign(requests[index], sigv4.UnsignedPayload, time.Now())); err != nil {
					b.Fatal(err)
				}
			}
			h := newHandler(Options{Source: fixedSource{cached: clusterMap}})
			for index := 0; b.Loop(); index++ {
				r := newRequest(h, nil, requests[index%len(requests)])
				if err := errors.Join(r.route(), r.admit(), r.confirmAccess()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
