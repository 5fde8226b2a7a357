package session

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/session/sessionpb"
)

const (
	// maxRevokedSubjects limits the entries of one issuer, because every gateway caches them.
	maxRevokedSubjects = 1000
	// maxSubjectBytes is the limit of OpenID Connect.
	maxSubjectBytes = 255
)

// ValidateSubject refuses a slash, with which one subject's ${sub} would be a path below another's.
func ValidateSubject(subject string) error {
	if subject == "" || len(subject) > maxSubjectBytes || !utf8.ValidString(subject) ||
		strings.Contains(subject, "/") || strings.ContainsFunc(subject, unicode.IsControl) {
		return fmt.Errorf("the subject is %.64q, expected 1 to %d bytes without a slash or a control character", subject, maxSubjectBytes)
	}
	return nil
}

// RevokeAll ends the present sessions of issuer, which is a copy of its row that the caller stores under a higher version.
func RevokeAll(issuer *clusterpb.AccessKey) {
	issuer.RevokedSessionVersion, issuer.RevokedSubjects = issuer.ModifiedVersion, nil
}

// RevokeSubject is RevokeAll for one subject. Beyond maxRevokedSubjects, all sessions that precede the oldest entry end too.
func RevokeSubject(issuer *clusterpb.AccessKey, subject string) {
	hash := xxhash.Sum64String(subject) // A collision only makes another subject renew its session.
	entries := slices.DeleteFunc(issuer.RevokedSubjects, func(entry *clusterpb.RevokedSubject) bool { return entry.SubjectHash == hash })
	entries = append(entries, &clusterpb.RevokedSubject{SubjectHash: hash, SessionVersion: issuer.ModifiedVersion})
	if len(entries) > maxRevokedSubjects {
		issuer.RevokedSessionVersion, entries = entries[0].SessionVersion, entries[1:]
	}
	issuer.RevokedSubjects = entries
}

// RevokeAssumer is RevokeAll for the sessions that the access key assumerID has requested.
func RevokeAssumer(role *clusterpb.AccessKey, assumerID string) {
	RevokeSubject(role, formatAssumerSubject(assumerID))
}

// formatAssumerSubject returns a text that is no valid subject.
func formatAssumerSubject(assumerID string) string { return "/" + assumerID }

// isRevoked reports whether row has ended the sessions of subject that began at its version sessionVersion.
func isRevoked(row *clusterpb.AccessKey, subject string, sessionVersion uint64) bool {
	hash := xxhash.Sum64String(subject)
	return sessionVersion <= row.RevokedSessionVersion || slices.ContainsFunc(row.RevokedSubjects, func(entry *clusterpb.RevokedSubject) bool {
		return entry.SubjectHash == hash && sessionVersion <= entry.SessionVersion
	})
}

// isAssumerRevoked reports whether the access key that has assumed role, or the role's trust in it, has ended the session.
func isAssumerRevoked(m *cluster.Map, role *clusterpb.AccessKey, claims *sessionpb.Claims) bool {
	return !m.IsKeyActive(claims.AssumerId) || !slices.Contains(role.Role.GetTrustedKeyIds(), claims.AssumerId) ||
		len(role.RevokedSubjects) > 0 && isRevoked(role, formatAssumerSubject(claims.AssumerId), claims.IssuerVersion) ||
		claims.AssumerVersion != 0 && isRevoked(m.AccessKeys[claims.AssumerId], claims.Subject, claims.AssumerVersion)
}
