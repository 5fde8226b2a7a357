package rangestate

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/release"
)

// CheckMutation returns the error at which a replica of this release would stop if mutation were committed.
// A leader calls it before it proposes.
func CheckMutation(mutation *indexpb.Mutation) error {
	encoded, err := mutation.MarshalVT()
	if err != nil {
		return err
	}
	return checkEncodedMutation(mutation, encoded)
}

func checkEncodedMutation(mutation *indexpb.Mutation, encoded []byte) error {
	if err := release.CheckEncoding(mutation, encoded); err != nil {
		return err
	}
	var rowType proto.Message
	switch mutation.Kind {
	case indexpb.Mutation_UNSPECIFIED, indexpb.Mutation_SPLIT, indexpb.Mutation_MOVE:
		return fmt.Errorf("a command with a mutation of kind %v is %w", mutation.Kind, release.ErrUnknownEncoding)
	case indexpb.Mutation_PUT, indexpb.Mutation_COMPLETE_UPLOAD, indexpb.Mutation_REPLACE_METADATA, indexpb.Mutation_RESTORE_VERSION,
		indexpb.Mutation_CONFIRM_TIME:
		rowType = (*indexpb.Object)(nil)
	case indexpb.Mutation_DELETE, indexpb.Mutation_EXPIRE:
		if len(mutation.Row) == 0 {
			return nil
		}
		rowType = (*indexpb.Object)(nil)
	case indexpb.Mutation_CREATE_UPLOAD:
		rowType = (*indexpb.Upload)(nil)
	case indexpb.Mutation_PUT_PART:
		rowType = (*indexpb.Part)(nil)
	case indexpb.Mutation_RECORD_SPLIT:
		rowType = (*indexpb.SplitRecord)(nil)
	case indexpb.Mutation_RECORD_PASS:
		rowType = (*indexpb.CompletedPass)(nil)
	default:
		return nil
	}
	if len(mutation.Row) == 0 || mutation.Row[0] != indexpb.FormatVersion {
		return fmt.Errorf("row format %x of a %v mutation is %w", mutation.Row[:min(1, len(mutation.Row))], mutation.Kind, release.ErrUnknownEncoding)
	}
	return release.CheckEncoding(rowType, mutation.Row[1:])
}
