package clustersearch

import (
	"context"
	"fmt"
	"time"

	"github.com/tristore/tristore/internal/config"
	controlclient "github.com/tristore/tristore/internal/control/client"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/rpc"
)

// ListWrappedKeys returns, for each version with a key that starts with prefix, the bytes of its envelopes that hold the data keys.
// The content of an encrypted object is in no file, so a test of erasure searches for these and for the names.
func ListWrappedKeys(ctx context.Context, client *index.Client, bucketID uint64, prefix string) (wrappedKeys []string, err error) {
	const (
		maxVersionCount  = 1000
		wrappedKeyOffset = 25 // See docs/formats/master-key.md.
		wrappedKeyLength = 32
	)
	versions, _, err := client.ListVersions(ctx, index.VersionQuery{ListQuery: index.ListQuery{BucketID: bucketID, Prefix: prefix, Limit: maxVersionCount, ReadTimeout: 10 * time.Second}})
	if err != nil {
		return nil, err
	}
	for _, version := range versions {
		if version.Object.IsDeleteMarker {
			continue
		}
		row, err := client.GetVersion(ctx, index.Key{BucketID: bucketID, Name: version.Key}, version.Object.Selector())
		if err != nil {
			return nil, err
		}
		if !row.IsEncrypted() {
			return nil, fmt.Errorf("a version of key %q is not encrypted", version.Key)
		}
		for _, stream := range append(row.Parts, &indexpb.ObjectPart{Envelope: row.Envelope}) {
			wrappedKeys = append(wrappedKeys, string(stream.Envelope[wrappedKeyOffset:][:wrappedKeyLength]))
		}
	}
	if len(wrappedKeys) == 0 {
		return nil, fmt.Errorf("bucket %d has no version with the prefix %q", bucketID, prefix)
	}
	return wrappedKeys, nil
}

// FetchWrappedKeys is ListWrappedKeys for a cluster of processes, with the admin certificate of file.
func FetchWrappedKeys(ctx context.Context, file *config.Cluster, bucketName, prefix string) ([]string, error) {
	credentials, err := pki.LoadCredentials(file.SecurityDirectory, pki.AdminName, pki.AdminNodeID)
	if err != nil {
		return nil, err
	}
	control, transport, err := controlclient.ConnectAsAdministrator(file.BuildMapNodes(), rpc.Config{Credentials: credentials})
	if err != nil {
		return nil, err
	}
	defer transport.Close()
	defer control.Close()
	clusterMap, err := control.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	client := index.NewClient(index.ClientConfig{Transport: transport, Source: control, FindTimeEpoch: control.FindTimeEpoch})
	defer client.Close()
	return ListWrappedKeys(ctx, client, clusterMap.FindBucket(bucketName).GetId(), prefix)
}
