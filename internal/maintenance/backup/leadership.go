package backup

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/maintenance/backup/backuppb"
	"github.com/tristore/tristore/internal/replication"
)

// describeLeadership returns the last leadership of the local replica of groupID, or nil.
func (s *Service) describeLeadership(host *replication.Host, groupID uint64) *backuppb.Leadership {
	leadership := host.GetLeadership(groupID)
	if leadership == nil {
		return nil
	}
	described := &backuppb.Leadership{
		Id: leadership.ID, GroupId: groupID, Span: GetKeySpan(leadership.Descriptor),
		First:   &backuppb.Position{Generation: leadership.FirstGeneration, Index: leadership.Term.Index},
		Last:    makePosition(leadership.Descriptor, leadership.LastIndex),
		StartMs: s.config.Clock.Now().Add(-time.Since(leadership.StartTime)).UnixMilli(),
	}
	for _, term := range append([]replication.TermStart{leadership.Term}, leadership.PrecedingTerms...) {
		described.Terms = append(described.Terms, &backuppb.TermStart{
			GroupId: term.GroupID, Index: term.Index, FirstDigest: uint32(term.FirstDigest), SecondDigest: uint32(term.SecondDigest),
		})
	}
	return described
}

// removeUnverifiedCoverage removes the statements of the local replicas that may have another history than their
// leader. Its log would omit the changes up to their positions.
func (s *Service) removeUnverifiedCoverage(statements []*backuppb.Coverage) []*backuppb.Coverage {
	host := s.runningHost.Load()
	if host == nil {
		return statements
	}
	return slices.DeleteFunc(statements, func(statement *backuppb.Coverage) bool {
		status, _ := host.Status(statement.GroupId)
		return !status.IsVerified || status.IsContradicted
	})
}
