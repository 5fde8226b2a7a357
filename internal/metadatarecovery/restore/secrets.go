package restore

import (
	"fmt"

	"github.com/tristore/tristore/internal/control/state"
)

const wrongKeyRemedy = "copy the right file to every control node, wait 5 s and repeat the recovery, " +
	"or add --discard-unreadable-keys if no copy exists, which gives up the objects that it has encrypted"

// discardSecret accounts for a row that cannot be decrypted. It fails unless the operator has accepted such a loss.
//
// The recovery never installs the key of root-key.json in its place: the discarded row may be that key's revocation.
func (r *restoration) discardSecret(rowKey []byte, cause error) error {
	if r.request.ReplacementKey == nil {
		return fmt.Errorf("decrypt the access keys: %w; %s", cause, wrongKeyRemedy)
	}
	if state.IsAccessKeyRow(rowKey) {
		r.response.LostAccessKeyCount++
	}
	return nil
}
