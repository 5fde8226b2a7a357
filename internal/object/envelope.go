package object

import (
	"context"
	"fmt"

	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/index/indexpb"
)

// CanEncrypt reports whether new objects are encrypted. An upgraded cluster starts to once it has a master key.
func (s *Store) CanEncrypt() bool { return s.config.Source.Map().IsEncrypted() }

// generateDataKey returns nil if the cluster does not encrypt yet.
func (s *Store) generateDataKey(ctx context.Context) (*encryption.DataKey, error) {
	if clusterKey, err := s.config.Keys.WaitForWriteKey(ctx); clusterKey == nil {
		return nil, err
	}
	return encryption.GenerateDataKey(), nil
}

// sealHeaders returns the fields envelope and headers of a row. Without a dataKey, the headers stay in clear text.
func (s *Store) sealHeaders(ctx context.Context, dataKey *encryption.DataKey, headers []Header) (envelope []byte, clearHeaders []*indexpb.Header, err error) {
	list := indexpb.HeaderList{Headers: encodeHeaders(headers)}
	if dataKey == nil {
		return nil, list.Headers, nil
	}
	attachment, err := list.MarshalVT()
	if err != nil {
		return nil, nil, err
	}
	clusterKey, err := s.config.Keys.WaitForWriteKey(ctx)
	if err != nil {
		return nil, nil, err
	}
	return clusterKey.SealEnvelope(dataKey, attachment), nil, nil
}

// openHeaders reverses sealHeaders.
func (s *Store) openHeaders(ctx context.Context, envelope []byte, clearHeaders []*indexpb.Header) (*encryption.DataKey, []Header, error) {
	if len(envelope) == 0 {
		return nil, decodeHeaders(clearHeaders), nil
	}
	dataKey, attachment, err := s.config.Keys.OpenEnvelope(ctx, envelope)
	if err != nil {
		return nil, nil, err
	}
	var list indexpb.HeaderList
	if err := list.UnmarshalVT(attachment); err != nil {
		return nil, nil, fmt.Errorf("decode the headers in an envelope: %w", err)
	}
	return dataKey, decodeHeaders(list.Headers), nil
}
