package objects

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
)

func TestLargeUploadIsCollectedAndAuditedInBoundedMessages(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const partCount, locatorsPerPart = 210, 1280 // 1 TiB in parts of 5 GiB
		client, key := f.Node(0).Index, index.Key{BucketID: f.BucketID, Name: "video"}
		requireError(t, f.putThrough(f.Node(1).Store, "filler", generateBytes(1, 1000)), nil)
		f.putObject(key.Name, generateBytes(2, 1000))
		filler, own := f.getFirstLocator("filler"), f.getFirstLocator(key.Name)
		_, err := f.store().CreateUpload(t.Context(), f.toAddress(key.Name), object.Upload{})
		requireError(t, err, nil)
		uploads, _, err := client.ListUploads(t.Context(), index.ListQuery{BucketID: f.BucketID, Limit: 1}, nil)
		requireError(t, err, nil)
		for i := range partCount {
			part := &indexpb.Part{Number: uint32(i + 1), Locators: slices.Repeat([]*clusterpb.Locator{filler}, locatorsPerPart)}
			_, err := client.PutPart(t.Context(), key, f.Node(0).Control.Map().Header.Epoch, uploads[0].Upload.UploadId, part)
			requireError(t, err, nil)
		}
		f.waitUntilCollected()
		f.requireContent(2, key.Name, generateBytes(2, 1000))
		expectedBytes := uint64(partCount*locatorsPerPart+2) * uint64(encryption.ComputeStoredSize(1000))
		if report := f.audit(); report.KeyCount != 2 || report.DanglingCount != 0 || report.ReferencedBytes != expectedBytes {
			t.Errorf("the report is %+v, expected 2 keys with %d bytes", report, expectedBytes)
		}

		references, err := client.GetReferences(t.Context(), []index.Key{key}, own.ExtentId)
		if requireError(t, err, nil); len(references[0].Locators) != 1 {
			t.Errorf("%d locators are in the selected extent, expected 1", len(references[0].Locators))
		}
		keys, _, err := client.ScanReferences(t.Context(), nil, 10)
		if requireError(t, err, nil); len(keys) != 2 || !keys[1].PartsOmitted || len(keys[1].Locators) != 1 {
			t.Errorf("the page has %d keys, expected 2, the second with the object's locator alone", len(keys))
		}
		keys, _, err = client.ScanReferences(t.Context(), nil, 10, own.ExtentId)
		if requireError(t, err, nil); len(keys) != 1 || keys[0].PartsOmitted || len(keys[0].Locators) != 1 {
			t.Errorf("the filtered page has %d keys, expected 1 with one locator", len(keys))
		}
	})
}
