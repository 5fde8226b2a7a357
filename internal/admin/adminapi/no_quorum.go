package adminapi

import (
	"errors"
	"fmt"

	"github.com/tristore/tristore/internal/placement"
)

// WaitingVoterHeader marks the refusal of a node that has no cluster map, and so knows no access key.
// Its value is the node's name if it holds a replica of control, and is otherwise empty.
const WaitingVoterHeader = "Tristore-Waiting-Voter"

// ErrNoQuorum means that nodes run, but none has received a cluster map since it started.
var ErrNoQuorum = errors.New("control has no quorum")

// noMapError is a response with WaitingVoterHeader.
type noMapError struct {
	error
	voterName string
}

// summarizeFailures returns the error of a call that no listener served, with the least destructive remedy that can work.
func summarizeFailures(failures []error) error {
	const quorumSize = placement.VoterCount/2 + 1
	var voterNames []string
	otherCount := 0
	for _, failure := range failures {
		switch refusal, hasNoMap := errors.AsType[*noMapError](failure); {
		case !hasNoMap:
			otherCount++
		case refusal.voterName != "":
			voterNames = append(voterNames, refusal.voterName)
		}
	}
	var remedy string
	switch {
	case otherCount == len(failures):
		return fmt.Errorf("none of %d admin listeners answered:\n%w", len(failures), errors.Join(failures...))
	case len(voterNames) >= quorumSize:
		remedy = "If no more can return and the quorum does not form, see 'tristore admin attest --help'"
	case len(failures) < placement.VoterCount:
		remedy = "Ask every control node, without --endpoint, for a further remedy"
	default:
		remedy = fmt.Sprintf("Only if fewer than %d replicas survive, see 'tristore admin recover --help'", quorumSize)
	}
	return fmt.Errorf("%w: %d of %d nodes answer, and %d of them hold a replica of control %v. Start the other control nodes. %s",
		ErrNoQuorum, len(failures)-otherCount, len(failures), len(voterNames), voterNames, remedy)
}
