package objects

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"testing"

	"github.com/tristore/tristore/internal/checksum"
	"github.com/tristore/tristore/internal/object"
)

func TestContentRoundTripsAtRecordBoundaries(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		for _, size := range []int{0, 1, 1<<20 - 1, 1 << 20, 1<<20 + 1, 17<<20 + 5} {
			for _, declaredSize := range []int64{int64(size), -1} {
				key, data := fmt.Sprint(size, declaredSize), generateBytes(uint64(size), size)
				content := newContent(data)
				content.Size = declaredSize
				info, err := f.store().Put(t.Context(), f.toAddress(key), content, object.Metadata{}, object.Conditions{})
				requireError(t, err, nil)
				if digest := md5.Sum(data); info.ETag != hex.EncodeToString(digest[:]) {
					t.Fatalf("size %d: ETag %s, expected %x", size, info.ETag, digest)
				}
				f.requireContent(1, key, data)
				var middle bytes.Buffer
				requireError(t, f.Node(2).Store.WriteRange(t.Context(), &middle, f.getObject(key), int64(size/3), int64(size/2)), nil)
				if !bytes.Equal(middle.Bytes(), data[size/3:size/3+size/2]) {
					t.Fatalf("size %d: range has other bytes", size)
				}
			}
		}
	})
}

var errTrailer = errors.New("trailer is wrong")

type bodyWithWrongTrailer struct{ body }

func (bodyWithWrongTrailer) Finish() (checksum.Value, error) { return checksum.Value{}, errTrailer }

func TestRejectedOverwriteChangesNothingAndIsReclaimed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		original, replacement := generateBytes(1, 1000), generateBytes(2, 3<<20)
		f.putObject("key", original)
		for expected, damage := range map[error]func(*object.Content, *object.Conditions){
			object.ErrIncompleteBody:     func(c *object.Content, _ *object.Conditions) { c.Size++ },
			object.ErrBadDigest:          func(c *object.Content, _ *object.Conditions) { c.MD5 = make([]byte, md5.Size) },
			object.ErrTooLarge:           func(c *object.Content, _ *object.Conditions) { c.Size = object.MaxPutSize + 1 },
			errTrailer:                   func(c *object.Content, _ *object.Conditions) { c.Body = bodyWithWrongTrailer{body{c.Body}} },
			object.ErrPreconditionFailed: func(_ *object.Content, c *object.Conditions) { c.IfMatch = "malformed" },
		} {
			content, conditions := newContent(replacement), object.Conditions{}
			damage(&content, &conditions)
			_, err := f.store().Put(t.Context(), f.toAddress("key"), content, object.Metadata{}, conditions)
			requireError(t, err, expected)
		}
		f.waitUntilCollected()
		f.requireContent(1, "key", original)
		if total := f.countShardBytes(); total == 0 || total > 1<<20 {
			t.Fatalf("the drives hold %d bytes for an object of 1,000 bytes", total)
		}
	})
}
