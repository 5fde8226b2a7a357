package object

import (
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/flow"
)

// admitUpload returns a flow.Refusal if the index range of address or the write path is overloaded.
func (s *Store) admitUpload(address Address, content Content) error {
	if address.BucketID == cluster.SystemBucketID {
		return nil
	}
	if err := s.config.Index.AdmitWrite(address.toKey()); err != nil {
		return err
	}
	return s.config.Writer.Admit(content.Client, content.EstimateSize())
}

// EstimateSize returns the size for which the content is admitted, or -1 if nothing is known.
func (c Content) EstimateSize() int64 {
	if c.Size < 0 && c.SizeHint > 0 {
		return c.SizeHint
	}
	return c.Size
}

// AdmitDownload returns a flow.Refusal if client may not start to read length bytes of object. The limiter
// protects the drives, so a cached object neither needs its admission nor counts toward its throughput.
func (s *Store) AdmitDownload(client flow.Client, object *Object, length int64) error {
	if locators := object.row.Locators; len(locators) == 1 && s.config.Reader.IsOverloaded() && s.config.Reader.IsCached(locators[0]) {
		return nil
	}
	return s.config.Reader.Admit(client, length)
}
