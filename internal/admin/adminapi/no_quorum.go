package adminapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/placement"
)

// WaitingVoterHeader marks the refusal of a node that has no cluster map, and so knows no access key.
// Its value is the node's name if it holds a replica of control, and is otherwise empty.
const WaitingVoterHeader = "Tristore-Waiting-Voter"

// RolledBackHeader accompanies WaitingVoterHeader if a witness has contradicted the node's control store.
const RolledBackHeader = "Tristore-Rolled-Back"

// WaitingNodesPath lists, as a JSON array, the names of the nodes whose attestation restores service. Only a node
// without a cluster map serves it, and without credentials.
const WaitingNodesPath = "/waiting-nodes"

// AttestationSuffix ends a remedy whose last words are a complete attest command.
const AttestationSuffix = " --confirm"

const waitingNodesTimeout = 5 * time.Second

// ErrNoQuorum means that nodes run, but none has received a cluster map since it started.
var ErrNoQuorum = errors.New("control has no quorum")

// noMapError is a response with WaitingVoterHeader.
type noMapError struct {
	error
	voterName    string
	isRolledBack bool
	// url is that of the listener.
	url string
}

// FormatAttestationRemedy returns the remedy for groups that wait until the named nodes are attested.
func FormatAttestationRemedy(names []string) string {
	return "Service resumes unaided when the missing voters return. If they cannot, and none of these nodes was restored from a snapshot or a backup, run: " +
		"tristore admin attest " + strings.Join(slices.Sorted(slices.Values(names)), " ") + AttestationSuffix
}

// FormatRollbackRemedy returns the remedy for groups that wait because the named nodes were restored from copies.
func FormatRollbackRemedy(names []string) string {
	return "The index directories of " + strings.Join(slices.Sorted(slices.Values(names)), ", ") + " are older than other nodes remember them. " +
		`Start the voters with the later writes, or see "A restored index directory" in docs/operations.md`
}

// findAttestationRemedy asks the voters at urls, until one names nodes. Those of release 0.4.0 name none.
func (c *Client) findAttestationRemedy(ctx context.Context, urls []string, rolledBackNames []string) string {
	for _, url := range urls {
		names, err := c.listWaitingNodes(ctx, url)
		if err == nil && len(names) > 0 {
			return FormatAttestationRemedy(names)
		}
	}
	if len(rolledBackNames) > 0 {
		return FormatRollbackRemedy(rolledBackNames)
	}
	return "If no more can return and the quorum does not form, see 'tristore admin attest --help'"
}

func (c *Client) listWaitingNodes(ctx context.Context, url string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, waitingNodesTimeout)
	defer cancel()
	response, err := c.sendAnonymousRequest(ctx, url+WaitingNodesPath)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&names)
	return names, err
}

// summarizeFailures returns the error of a call that no listener served, with the least destructive remedy that can work.
func (c *Client) summarizeFailures(ctx context.Context, failures []error) error {
	const quorumSize = placement.VoterCount/2 + 1
	var voterNames, voterURLs, rolledBackNames []string
	otherCount := 0
	for _, failure := range failures {
		switch refusal, hasNoMap := errors.AsType[*noMapError](failure); {
		case !hasNoMap:
			otherCount++
		case refusal.voterName != "":
			voterNames = append(voterNames, refusal.voterName)
			voterURLs = append(voterURLs, refusal.url)
			if refusal.isRolledBack {
				rolledBackNames = append(rolledBackNames, refusal.voterName)
			}
		}
	}
	var remedy string
	switch {
	case otherCount == len(failures):
		return fmt.Errorf("none of %d admin listeners answered:\n%w", len(failures), errors.Join(failures...))
	case len(voterNames) >= quorumSize:
		remedy = c.findAttestationRemedy(ctx, voterURLs, rolledBackNames)
	case len(rolledBackNames) > 0:
		remedy = FormatRollbackRemedy(rolledBackNames)
	case len(failures) < placement.VoterCount:
		remedy = "Ask every control node, without --endpoint, for a further remedy"
	default:
		remedy = fmt.Sprintf("Only if fewer than %d replicas survive, see 'tristore admin recover --help'", quorumSize)
	}
	if otherCount > 0 || len(failures) < placement.VoterCount {
		remedy = "Start the other control nodes. " + remedy
	}
	if len(voterNames) == 0 {
		remedy += ". If the cluster is new, the logs of the control nodes say what its creation waits for"
	}
	return fmt.Errorf("%w: %d of %d nodes answer, and %d of them hold a replica of control %v. %s",
		ErrNoQuorum, len(failures)-otherCount, len(failures), len(voterNames), voterNames, remedy)
}
