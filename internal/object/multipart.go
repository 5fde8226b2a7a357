package object

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// An upload ID is the initiation time, so that uploads list in that order, one byte with the format
// version and the checksum algorithm, so that storing a part needs no read of the upload, and random bytes.
const (
	uploadIDSize            = 20
	uploadIDAlgorithmOffset = 8
	uploadIDVersion         = 0
	uploadIDAlgorithmBits   = 4 // The version is in the bits above.
)

// CreateUpload starts a multipart upload and returns its ID.
func (s *Store) CreateUpload(ctx context.Context, address Address, upload Upload) (string, error) {
	dataKey, err := s.generateDataKey(ctx)
	if err != nil {
		return "", err
	}
	uploadID := make([]byte, uploadIDSize)
	uploadID[uploadIDAlgorithmOffset] = uploadIDVersion<<uploadIDAlgorithmBits | byte(upload.Checksum.Algorithm)
	_, _ = rand.Read(uploadID[uploadIDAlgorithmOffset+1:]) // Documented never to fail.
	row := &indexpb.Upload{
		UploadId:          uploadID,
		ContentType:       upload.Metadata.ContentType,
		Tags:              upload.Metadata.Tags,
		Lock:              upload.Metadata.Lock,
		ChecksumAlgorithm: uint32(upload.Checksum.Algorithm),
		ChecksumType:      uint32(upload.Checksum.Type),
	}
	err = s.mutateIndex(ctx, address.BucketID, func(ctx context.Context, epoch uint64) (index.Released, error) {
		now, err := s.config.WaitForTime(ctx)
		if err != nil {
			return nil, err
		}
		binary.BigEndian.PutUint64(uploadID, uint64(now.UnixNano()))
		row.InitiatedMs = now.UnixMilli()
		if row.Envelope, row.Headers, err = s.sealHeaders(ctx, dataKey, upload.Metadata.Headers); err != nil {
			return nil, err
		}
		return nil, s.config.Index.CreateUpload(ctx, address.toKey(), epoch, row)
	})
	return hex.EncodeToString(uploadID), err
}

// GetUpload returns an upload with at most partLimit parts numbered above partsAfter, and whether more follow.
func (s *Store) GetUpload(ctx context.Context, address Address, uploadID string, partsAfter, partLimit int) (upload Upload, parts []Part, isTruncated bool, err error) {
	row, headers, partRows, err := s.readUpload(ctx, address, uploadID, partsAfter, partLimit+1)
	if err != nil {
		return Upload{}, nil, false, err
	}
	for _, partRow := range partRows[:min(partLimit, len(partRows))] {
		parts = append(parts, decodePart(partRow))
	}
	upload = Upload{
		Initiated: time.UnixMilli(row.InitiatedMs),
		Metadata:  Metadata{ContentType: row.ContentType, Headers: headers, Tags: row.Tags},
		Checksum:  decodeChecksum(row.ChecksumAlgorithm, row.ChecksumType, nil),
	}
	return upload, parts, len(partRows) > partLimit, nil
}

// PutPart stores one part.
func (s *Store) PutPart(ctx context.Context, address Address, uploadID string, number int, content Content) (Part, error) {
	id := parseUploadID(uploadID)
	if id == nil {
		return Part{}, ErrNoSuchUpload
	}
	var row *indexpb.Part
	content.isPart = true
	err := s.storeAndCommit(ctx, address, content, func(ctx context.Context, epoch uint64, stored storedContent) (index.Released, error) {
		now, err := s.config.WaitForTime(ctx)
		if err != nil {
			return nil, err
		}
		row = &indexpb.Part{
			Number:            uint32(number),
			VersionId:         stored.versionID,
			Size:              uint64(stored.size),
			Etag:              stored.md5,
			ChecksumAlgorithm: uint32(stored.checksum.Algorithm),
			Checksum:          stored.checksum.Digest,
			ModifiedMs:        now.UnixMilli(),
			Locators:          stored.locators,
		}
		if row.Envelope, _, err = s.sealHeaders(ctx, stored.dataKey, nil); err != nil {
			return nil, err
		}
		return s.config.Index.PutPart(ctx, address.toKey(), epoch, id, row)
	})
	if err != nil {
		return Part{}, err
	}
	return decodePart(row), nil
}

// AbortUpload drops an upload and its parts.
func (s *Store) AbortUpload(ctx context.Context, address Address, uploadID string) error {
	id := parseUploadID(uploadID)
	if id == nil {
		return ErrNoSuchUpload
	}
	return s.mutateIndex(ctx, address.BucketID, func(ctx context.Context, epoch uint64) (index.Released, error) {
		return s.config.Index.AbortUpload(ctx, address.toKey(), epoch, id)
	})
}

func (s *Store) readUpload(ctx context.Context, address Address, uploadID string, partsAfter, partLimit int) (upload *indexpb.Upload, headers []Header, parts []*indexpb.Part, err error) {
	id := parseUploadID(uploadID)
	if id == nil {
		return nil, nil, nil, ErrNoSuchUpload
	}
	err = s.callIndex(ctx, address.BucketID, func(ctx context.Context) (err error) {
		upload, parts, err = s.config.Index.GetUpload(ctx, address.toKey(), id, uint32(partsAfter), partLimit)
		if err == nil {
			_, headers, err = s.openHeaders(ctx, upload.Envelope, upload.Headers)
		}
		return err
	})
	return upload, headers, parts, err
}

// ParseUploadAlgorithm returns the checksum algorithm that the parts of an upload must have.
// It returns ErrNoSuchUpload for a malformed ID, and does not show that the upload exists.
func ParseUploadAlgorithm(uploadID string) (checksum.Algorithm, error) {
	id := parseUploadID(uploadID)
	if id == nil {
		return checksum.None, ErrNoSuchUpload
	}
	algorithm := checksum.Algorithm(id[uploadIDAlgorithmOffset] & (1<<uploadIDAlgorithmBits - 1))
	if algorithm != checksum.None && algorithm.Size() == 0 {
		return checksum.None, ErrNoSuchUpload
	}
	return algorithm, nil
}

// parseUploadID returns nil for text that CreateUpload cannot have returned.
func parseUploadID(text string) []byte {
	id, err := hex.DecodeString(text)
	if err != nil || len(id) != uploadIDSize || id[uploadIDAlgorithmOffset]>>uploadIDAlgorithmBits != uploadIDVersion {
		return nil
	}
	return id
}
