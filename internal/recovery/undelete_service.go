package recovery

import (
	"context"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/recovery/recoverypb"
)

func (s *Service) undeleteObject(ctx context.Context, request *recoverypb.UndeleteRequest) (*recoverypb.UndeleteResponse, error) {
	row := &indexpb.Object{}
	if err := indexpb.DecodeRow(request.Row, row); err != nil {
		return nil, err
	}
	address := object.Address{BucketID: request.BucketId, Key: string(request.Key)}
	if request.RestoresVersion {
		return s.restoreVersion(ctx, request, address, row)
	}
	if !request.Overwrites {
		exists, err := s.config.Objects.HasObject(ctx, address)
		if exists || err != nil {
			return &recoverypb.UndeleteResponse{IsSkipped: exists}, err
		}
	}
	if err := s.config.Objects.CheckUndelete(ctx, address); err != nil || request.IsDryRun {
		return &recoverypb.UndeleteResponse{}, err
	}
	isStored, err := s.config.Objects.Undelete(ctx, address, row, request.Overwrites)
	if isStored {
		s.config.Logger.Info("an operator undeleted an object", "bucket_id", address.BucketID, "key", address.Key)
	}
	return &recoverypb.UndeleteResponse{IsSkipped: !isStored}, err
}

func (s *Service) restoreVersion(ctx context.Context, request *recoverypb.UndeleteRequest, address object.Address, row *indexpb.Object) (*recoverypb.UndeleteResponse, error) {
	wasNull := !row.HasVersionId
	if err := s.config.Objects.NameDisplacedVersion(ctx, address, row); err != nil {
		return nil, err
	}
	position, err := s.config.Objects.LocateVersion(ctx, address, row, request.Overwrites)
	if err != nil {
		return nil, err
	}
	if wasNull && row.HasVersionId && !position.Exists && !request.Overwrites {
		return &recoverypb.UndeleteResponse{VersionExists: true, IsDisplaced: true}, nil
	}
	if !position.Exists && !position.IsBlocked && !request.IsDryRun {
		if err := s.config.Objects.RestoreVersion(ctx, address, row, request.Overwrites); err != nil {
			return nil, err
		}
		s.config.Logger.Info("an operator undeleted an object", "bucket_id", address.BucketID, "key", address.Key, "version_id", row.FormatVersionID())
	}
	return &recoverypb.UndeleteResponse{IsSkipped: position.IsBlocked, VersionExists: position.Exists, IsCurrent: position.IsCurrent, HasVersionId: row.HasVersionId}, nil
}
