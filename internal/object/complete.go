package object

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// MaxPartCount is the largest part number.
const MaxPartCount = 10000

// minSparsePageParts bounds the reads of a completion whose list omits stored parts to MaxPartCount / minSparsePageParts.
const minSparsePageParts = 256

// maxCompletionAttempts bounds the repetitions of a completion whose parts are replaced or written again while it runs.
const maxCompletionAttempts = 3

// CompleteUpload commits the object. Repeating it returns the same Info.
func (s *Store) CompleteUpload(ctx context.Context, address Address, uploadID string, completion Completion) (Info, error) {
	info, err := s.completeCurrentUpload(ctx, address, uploadID, completion)
	// A delayed attempt can replace a part by the same bytes, so only another read shows whether the list is wrong.
	for attemptCount := 0; attemptCount < maxCompletionAttempts && errors.Is(err, index.ErrPartChanged); attemptCount++ {
		info, err = s.completeCurrentUpload(ctx, address, uploadID, completion)
	}
	if !errors.Is(err, ErrNoSuchUpload) && !errors.Is(err, index.ErrAlreadyCompleted) {
		return info, err
	}
	current, err := s.Get(ctx, address)
	switch {
	case errors.Is(err, ErrNoSuchKey):
		return Info{}, ErrNoSuchUpload
	case err != nil:
		return Info{}, err
	case !bytes.Equal(current.row.UploadId, parseUploadID(uploadID)) || current.ETag != computeCompletionETag(completion.Parts):
		return Info{}, ErrNoSuchUpload
	}
	return current.Info, completion.checkRow(current.row)
}

// completeCurrentUpload returns index.ErrPartChanged if it has to be repeated.
func (s *Store) completeCurrentUpload(ctx context.Context, address Address, uploadID string, completion Completion) (Info, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	prefetch := s.prefetchEvidence(ctx, address, uploadID, completion.CountReadParts())
	upload, headers, parts, err := s.readListedParts(ctx, address, uploadID, completion)
	if err != nil {
		return Info{}, err
	}
	row, err := buildMultipartRow(upload, parts, completion)
	if err != nil {
		return Info{}, err
	}
	if versionID := chooseRestoredVersionID(headers); versionID != 0 {
		row.VersionId = versionID
	}
	if err := s.ensurePartDurability(ctx, address, parts, prefetch); err != nil {
		return Info{}, translateError(err)
	}
	versions := make([]*indexpb.PartVersion, len(parts))
	for i, part := range parts {
		versions[i] = &indexpb.PartVersion{Number: part.Number, VersionId: part.VersionId}
	}
	return s.commitCompletion(ctx, address, upload.UploadId, row, headers, versions, completion)
}

func (s *Store) commitCompletion(
	ctx context.Context, address Address, uploadID []byte, row *indexpb.Object, headers []Header, versions []*indexpb.PartVersion, completion Completion,
) (Info, error) {
	var result index.WriteResult
	err := s.mutateIndex(ctx, address.BucketID, func(ctx context.Context, epoch uint64) (index.Released, error) {
		now, err := s.config.WaitForTime(ctx)
		if err != nil {
			return nil, err
		}
		row.ModifiedMs = now.UnixMilli()
		result, err = s.config.Index.CompleteUpload(ctx, address.toKey(), epoch, uploadID, row, versions, completion.Conditions.toIndex())
		return result.Released, err
	})
	return decodeInfo(row, headers, result.ConfigurationVersion), err
}

// CountReadParts returns the number of stored parts that the completion reads at a time. It follows the list, so that
// parts which the list omits take no memory. One read suffices unless the upload has such parts before the last listed one.
func (c *Completion) CountReadParts() int {
	lastNumber := 1
	if len(c.Parts) > 0 {
		lastNumber = max(c.Parts[len(c.Parts)-1].Number, 1)
	}
	return min(max(len(c.Parts), minSparsePageParts), lastNumber, MaxPartCount)
}

// readListedParts returns the stored row of each part of completion, which are in ascending order. The commit compares
// their versions, so they need not come from one read.
func (s *Store) readListedParts(ctx context.Context, address Address, uploadID string, completion Completion) (*indexpb.Upload, []Header, []*indexpb.Part, error) {
	pageLimit := completion.CountReadParts()
	upload, headers, stored, err := s.readUpload(ctx, address, uploadID, 0, pageLimit)
	if err != nil {
		return nil, nil, nil, err
	}
	isTruncated := len(stored) == pageLimit
	selected := make([]*indexpb.Part, len(completion.Parts))
	for i, part := range completion.Parts {
		for len(stored) > 0 && int(stored[0].Number) < part.Number {
			stored = stored[1:]
		}
		if len(stored) == 0 && isTruncated && part.Number <= MaxPartCount {
			if _, _, stored, err = s.readUpload(ctx, address, uploadID, part.Number-1, pageLimit); err != nil {
				return nil, nil, nil, err
			}
			isTruncated = len(stored) == pageLimit
		}
		if len(stored) == 0 || int(stored[0].Number) != part.Number || FormatETag(stored[0].Etag, 0) != part.ETag ||
			!matchesChecksum(part.Checksum, stored[0].ChecksumAlgorithm, stored[0].Checksum) {
			return nil, nil, nil, fmt.Errorf("%w: part %d", ErrInvalidPart, part.Number)
		}
		selected[i], stored = stored[0], stored[1:]
	}
	for i, part := range selected {
		if part.Size < MinPartSize && i < len(selected)-1 {
			return nil, nil, nil, fmt.Errorf("%w: part %d has %d bytes", ErrPartTooSmall, part.Number, part.Size)
		}
	}
	return upload, headers, selected, nil
}

// buildMultipartRow returns the object row of parts, without locators and time.
func buildMultipartRow(upload *indexpb.Upload, parts []*indexpb.Part, completion Completion) (*indexpb.Object, error) {
	row := &indexpb.Object{
		PartCount:         uint32(len(parts)),
		VersionId:         rand.Uint64(),
		ContentType:       upload.ContentType,
		Headers:           upload.Headers,
		Envelope:          upload.Envelope,
		Tags:              upload.Tags,
		Lock:              upload.Lock,
		ChecksumAlgorithm: upload.ChecksumAlgorithm,
		ChecksumType:      upload.ChecksumType,
	}
	etag := md5.New()
	partChecksums := make([]checksum.Part, len(parts))
	for i, part := range parts {
		row.Size += part.Size
		etag.Write(part.Etag)
		objectPart := &indexpb.ObjectPart{Number: part.Number, Size: part.Size, Envelope: part.Envelope}
		if part.ChecksumAlgorithm == upload.ChecksumAlgorithm {
			objectPart.Checksum = part.Checksum
		}
		row.Parts = append(row.Parts, objectPart)
		partChecksums[i] = checksum.Part{Digest: objectPart.Checksum, Size: int64(part.Size)}
	}
	row.Etag = etag.Sum(nil)
	if row.Size > MaxObjectSize {
		return nil, fmt.Errorf("%w: size %d, limit %d", ErrTooLarge, row.Size, int64(MaxObjectSize))
	}
	value, err := checksum.Combine(checksum.Algorithm(upload.ChecksumAlgorithm), checksum.Type(upload.ChecksumType), partChecksums)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidPart, err)
	}
	row.Checksum = value.Digest
	return row, completion.checkRow(row)
}

// checkRow compares the size and checksum that the client declared with those of the completed object.
func (c *Completion) checkRow(row *indexpb.Object) error {
	switch {
	case c.Size >= 0 && c.Size != int64(row.Size):
		return fmt.Errorf("%w: size %d, expected %d", ErrSizeMismatch, row.Size, c.Size)
	case c.HasChecksumType && c.Checksum.Type != checksum.Type(row.ChecksumType):
		return fmt.Errorf("%w: checksum type %s, expected %s", ErrBadChecksum, checksum.Type(row.ChecksumType), c.Checksum.Type)
	case !matchesChecksum(c.Checksum, row.ChecksumAlgorithm, row.Checksum):
		return fmt.Errorf("%w: checksum %x, expected %s %x", ErrBadChecksum, row.Checksum, c.Checksum.Algorithm, c.Checksum.Digest)
	}
	return nil
}

// matchesChecksum reports whether expected has no digest, or has this algorithm and digest.
func matchesChecksum(expected checksum.Value, algorithm uint32, digest []byte) bool {
	return len(expected.Digest) == 0 || uint32(expected.Algorithm) == algorithm && bytes.Equal(expected.Digest, digest)
}

// computeCompletionETag returns the ETag of an object with the listed parts, or "" if one is malformed.
func computeCompletionETag(parts []Part) string {
	etag := md5.New()
	for _, part := range parts {
		digest, err := hex.DecodeString(part.ETag)
		if err != nil {
			return ""
		}
		etag.Write(digest)
	}
	return FormatETag(etag.Sum(nil), uint32(len(parts)))
}
