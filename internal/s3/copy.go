package s3

import (
	"cmp"
	"hash"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/object"
)

func (r *request) copyObject() error {
	directive := cmp.Or(r.getHeader("X-Amz-Metadata-Directive"), "COPY")
	if directive != "COPY" && directive != "REPLACE" {
		return errInvalidArgument.withMessage("x-amz-metadata-directive is %.32q, expected COPY or REPLACE.", directive)
	}
	requested, err := parseChecksumRequest(r.http.Header, checksum.None)
	if err != nil {
		return err
	}
	source, sourceAddress, err := r.getCopySource()
	if err != nil {
		return err
	}
	metadata := source.Metadata
	if directive == "REPLACE" {
		if metadata, err = parseMetadata(r.http.Header); err != nil {
			return err
		}
	}
	algorithm := cmp.Or(requested.algorithm, source.Checksum.Algorithm)
	var info object.Info
	switch keepsBytes := sourceAddress == r.address() && algorithm == source.Checksum.Algorithm; {
	case keepsBytes && directive == "COPY":
		return errInvalidRequest.withMessage("A copy of an object onto itself must replace its metadata or its checksum algorithm.")
	case keepsBytes:
		conditions := readConditions{ifMatch: r.getHeader("If-Match"), ifNoneMatch: r.getHeader("If-None-Match")}
		if conditions.evaluate(&source.Info) != http.StatusOK {
			return errPreconditionFailed
		}
		info, err = r.store.ReplaceMetadata(r.ctx, source, metadata, object.Conditions{})
	default:
		err = r.copyRange(source, byteRange{0, source.Size}, algorithm, func(content object.Content) (err error) {
			info, err = r.storeObject(content, metadata)
			return err
		})
	}
	if err != nil {
		return err
	}
	document := newXMLDocument("CopyObjectResult", 0)
	document.addTime("LastModified", info.Modified)
	document.addETag(info.ETag)
	document.addObjectChecksum(info.Checksum, len(info.Parts))
	return r.writeXML(http.StatusOK, document)
}

func (r *request) copyPart() error {
	number, algorithm, err := r.parsePartTarget()
	if err != nil {
		return err
	}
	source, _, err := r.getCopySource()
	if err != nil {
		return err
	}
	selected, err := parseCopySourceRange(r.getHeader("X-Amz-Copy-Source-Range"), source.Size)
	if err != nil {
		return err
	}
	var part object.Part
	err = r.copyRange(source, selected, algorithm, func(content object.Content) (err error) {
		part, err = r.store.PutPart(r.ctx, r.address(), r.query.Get("uploadId"), number, content)
		return err
	})
	if err != nil {
		return err
	}
	document := newXMLDocument("CopyPartResult", 0)
	document.addTime("LastModified", part.Modified)
	document.addETag(part.ETag)
	document.addPartChecksum(part.Checksum)
	return r.writeXML(http.StatusOK, document)
}

// getCopySource authorizes x-amz-copy-source, and returns that object if its conditions hold.
func (r *request) getCopySource() (source *object.Object, address object.Address, err error) {
	bucketName, key, err := parseCopySource(r.getHeader("X-Amz-Copy-Source"))
	if err != nil {
		return nil, address, err
	}
	err = r.checkWithFreshMap(func() error {
		bucket, err := r.findOwnedBucket(bucketName)
		address = object.Address{BucketID: bucket.GetId(), Key: key}
		return err
	})
	if err != nil {
		return nil, address, err
	}
	if !allowsPrefix(r.accessKey, bucketName, key, permissionRead) {
		return nil, address, errOutOfScope
	}
	if source, err = r.store.Get(r.ctx, address); err != nil {
		return nil, address, err
	}
	if r.getCopySourceConditions().evaluate(&source.Info) != http.StatusOK {
		return nil, address, errPreconditionFailed
	}
	return source, address, nil
}

func parseCopySource(header string) (bucketName, key string, err error) {
	escapedPath, versionID, _ := strings.Cut(header, "?versionId=")
	// As in S3, "+" is a space here. s5cmd relies on that.
	path, err := url.QueryUnescape(escapedPath)
	bucketName, key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || bucketName == "" || key == "" {
		return "", "", errInvalidArgument.withMessage("x-amz-copy-source is %.200q, expected a percent-encoded BUCKET/KEY.", header)
	}
	return bucketName, key, cmp.Or(validateKey(key), validateVersionID(versionID))
}

// copyRange calls write with the selected bytes of source. A copy always writes new bytes (I5).
func (r *request) copyRange(source *object.Object, selected byteRange, algorithm checksum.Algorithm, write func(object.Content) error) error {
	if selected.length > object.MaxPutSize {
		return errInvalidRequest.withMessage("The source has %d bytes; one request copies at most %d. Use UploadPartCopy with ranges.",
			selected.length, object.MaxPutSize)
	}
	reader := r.store.OpenRange(r.ctx, source, selected.offset, selected.length)
	defer reader.Close()
	body := &copyBody{Reader: reader, algorithm: algorithm, hash: algorithm.New()}
	if body.hash != nil {
		body.Reader = io.TeeReader(reader, body.hash)
	}
	return write(object.Content{Body: body, Size: selected.length})
}

// copyBody is an object.Body of bytes that were verified when they were read from storage.
type copyBody struct {
	io.Reader
	algorithm checksum.Algorithm
	hash      hash.Hash
}

// Finish implements object.Body.
func (b *copyBody) Finish() (checksum.Value, error) {
	if b.hash == nil {
		return checksum.Value{}, nil
	}
	return checksum.Value{Algorithm: b.algorithm, Digest: b.hash.Sum(nil)}, nil
}
