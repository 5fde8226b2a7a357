package session

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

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

func isRevoked(issuer *clusterpb.AccessKey, claims *sessionpb.Claims) bool {
	hash := xxhash.Sum64String(claims.Subject)
	return claims.IssuerVersion <= issuer.RevokedSessionVersion || slices.ContainsFunc(issuer.RevokedSubjects, func(entry *clusterpb.RevokedSubject) bool {
		return entry.SubjectHash == hash && claims.IssuerVersion <= entry.SessionVersion
	})
}
