package s3

import (
	"net/http"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/object"
)

func (r *request) putObject() error {
	metadata, err := r.parseNewObject(r.http.Header)
	if err != nil {
		return err
	}
	if checksumType, _ := checksum.ParseType(r.getHeader("X-Amz-Checksum-Type")); checksumType != checksum.FullObject {
		return errInvalidRequest.withMessage("Only a multipart upload can have the checksum type %s.", checksumType)
	}
	content, err := r.openObjectBody(checksum.None)
	if err != nil {
		return err
	}
	info, err := r.storeObject(content, metadata)
	if err != nil {
		return err
	}
	r.setStoredObjectHeaders(&info)
	return r.writeEmpty(http.StatusOK)
}

// storeObject writes the request's key under the request's conditions.
func (r *request) storeObject(content object.Content, metadata object.Metadata) (info object.Info, err error) {
	err = r.writeConditionally(func(conditions object.Conditions) error {
		info, err = r.store.Put(r.ctx, r.address(), content, metadata, conditions)
		return err
	})
	return info, err
}

func (r *request) setStoredObjectHeaders(info *object.Info) {
	r.setETag(info.ETag)
	r.setCreatedVersionHeaders(info)
	r.setChecksumHeader(info.Checksum, 0)
	r.setChecksumTypeHeader(info.Checksum)
}
