package rangestate

import (
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
)

func makePassKey(job indexpb.CompletedPass_Job) []byte { return []byte{localCompletedPass, byte(job)} }

// recordPass needs no order: a late command replaces the row by an older one, which only repeats work.
func (c *change) recordPass() indexpb.Status {
	pass := new(indexpb.CompletedPass)
	if indexpb.DecodeRow(c.mutation.Row, pass) != nil {
		return indexpb.Status_INVALID
	}
	c.batch.SetLocal(makePassKey(pass.Job), indexpb.EncodeRow(pass))
	return indexpb.Status_OK
}

// ReadCompletedPass returns nil if job has completed no pass over the range or an ancestor.
func ReadCompletedPass(view View, job indexpb.CompletedPass_Job) (*indexpb.CompletedPass, error) {
	pass := new(indexpb.CompletedPass)
	if found, err := loadRow(view.GetLocal, makePassKey(job), pass); !found || err != nil {
		return nil, err
	}
	return pass, nil
}

// ListBucketsWithUploads returns the IDs of the buckets that have an incomplete upload in the range.
func ListBucketsWithUploads(view View) (bucketIDs []uint64, err error) {
	iterator, err := view.NewIterator(makeUploadSpan(GetSpan(view.Descriptor())))
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	for isValid := iterator.First(); isValid; {
		bucketID := indexkey.BucketID(parseTerminatedKey(iterator.Key()))
		bucketIDs = append(bucketIDs, bucketID)
		isValid = iterator.SeekGE(makeUploadSpan(indexkey.BucketSpan(bucketID)).End)
	}
	return bucketIDs, iterator.Error()
}
