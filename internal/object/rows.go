package object

import (
	"crypto/md5"
	"encoding/hex"
	"strconv"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexpb"
)

func (a Address) toKey() index.Key { return index.Key{BucketID: a.BucketID, Name: a.Key} }

func (c Conditions) toIndex() index.Conditions {
	conditions := index.Conditions{IfAbsent: c.IfAbsent}
	if c.IfMatch != "" {
		conditions.IfMatch = parseETag(c.IfMatch)
	}
	if c.IfCurrent != nil {
		conditions.IfVersion = c.IfCurrent.row.Version()
	}
	if c.IfNullVersion != nil {
		conditions.IfNullVersion = c.IfNullVersion.row.Version()
	}
	return conditions
}

// parseETag returns a value that matches the objects with that ETag; "*" matches every object.
func parseETag(text string) *indexpb.ETag {
	if text == "*" {
		return &indexpb.ETag{}
	}
	digestText, partCountText, _ := strings.Cut(text, "-")
	// A malformed component fails the comparison with text below.
	digest, _ := hex.DecodeString(digestText)
	partCount, _ := strconv.ParseUint(partCountText, 10, 32)
	if len(digest) != md5.Size || FormatETag(digest, uint32(partCount)) != text {
		return &indexpb.ETag{Digest: []byte{0}} // No object has a digest of this length.
	}
	return &indexpb.ETag{Digest: digest, PartCount: uint32(partCount)}
}

// FormatETag returns the unquoted ETag of an object.
func FormatETag(digest []byte, partCount uint32) string {
	var storage [2*md5.Size + 11]byte
	text := hex.AppendEncode(storage[:0], digest)
	if partCount > 0 {
		text = strconv.AppendUint(append(text, '-'), uint64(partCount), 10)
	}
	return string(text)
}

func encodeHeaders(headers []Header) []*indexpb.Header {
	var encoded []*indexpb.Header
	for _, header := range headers {
		encoded = append(encoded, &indexpb.Header{Name: header.Name, Value: header.Value})
	}
	return encoded
}

func decodeHeaders(encoded []*indexpb.Header) (headers []Header) {
	for _, header := range encoded {
		headers = append(headers, Header{Name: header.Name, Value: header.Value})
	}
	return headers
}

func decodeChecksum(algorithm, checksumType uint32, digest []byte) checksum.Value {
	return checksum.Value{Algorithm: checksum.Algorithm(algorithm), Type: checksum.Type(checksumType), Digest: digest}
}

// decodeInfo takes the headers of row, which may be in its envelope.
func decodeInfo(row *indexpb.Object, headers []Header, configurationVersion uint64) Info {
	info := Info{
		Size:      int64(row.Size),
		ETag:      FormatETag(row.Etag, row.PartCount),
		Modified:  time.UnixMilli(row.ModifiedMs),
		Checksum:  decodeChecksum(row.ChecksumAlgorithm, row.ChecksumType, row.Checksum),
		Metadata:  Metadata{ContentType: row.ContentType, Headers: headers, Tags: row.Tags},
		VersionID: row.FormatVersionID(),

		IsEncrypted:          row.IsEncrypted(),
		ConfigurationVersion: configurationVersion,
	}
	info.Metadata.Lock = row.Lock
	for _, part := range row.Parts {
		info.Parts = append(info.Parts, Part{
			Number:   int(part.Number),
			Size:     int64(part.Size),
			Checksum: decodeChecksum(row.ChecksumAlgorithm, uint32(checksum.FullObject), part.Checksum),
		})
	}
	return info
}

func decodePart(row *indexpb.Part) Part {
	return Part{
		Number:      int(row.Number),
		Size:        int64(row.Size),
		ETag:        FormatETag(row.Etag, 0),
		Modified:    time.UnixMilli(row.ModifiedMs),
		Checksum:    decodeChecksum(row.ChecksumAlgorithm, uint32(checksum.FullObject), row.Checksum),
		IsEncrypted: len(row.Envelope) > 0,
	}
}
