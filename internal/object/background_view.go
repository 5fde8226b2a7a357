package object

import "github.com/tristore/tristore/internal/extent/reader"

// backgroundBufferBytes lets a background view have 8 MiB of reads in flight, and as much waiting for their consumers.
const backgroundBufferBytes = 16 << 20

// NewBackgroundView returns a Store for WriteRange that takes neither the memory nor the I/O class of clients.
func (s *Store) NewBackgroundView(backgroundReader *reader.Reader) *Store {
	config := s.config
	config.Reader, config.BufferBytes, config.Registerer = backgroundReader, backgroundBufferBytes, nil
	return NewStore(config)
}
