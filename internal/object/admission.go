package object

import "github.com/tristore/tristore/internal/flow"

// admitUpload returns a flow.Refusal if the index range of address or the write path is overloaded.
func (s *Store) admitUpload(address Address, content Content) error {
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

// AdmitDownload returns a flow.Refusal if client may not start to read length object bytes.
func (s *Store) AdmitDownload(client flow.Client, length int64) error {
	return s.config.Reader.Admit(client, length)
}
