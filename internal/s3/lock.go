package s3

import (
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/policy"
)

const (
	lockModeHeader    = "X-Amz-Object-Lock-Mode"
	retainUntilHeader = "X-Amz-Object-Lock-Retain-Until-Date"
	legalHoldHeader   = "X-Amz-Object-Lock-Legal-Hold"
	bypassHeader      = "X-Amz-Bypass-Governance-Retention"
)

var (
	retentionModeNames = map[clusterpb.RetentionMode]string{
		clusterpb.RetentionMode_RETENTION_GOVERNANCE: "GOVERNANCE",
		clusterpb.RetentionMode_RETENTION_COMPLIANCE: "COMPLIANCE",
	}
	legalHoldNames = map[bool]string{true: "ON", false: "OFF"}
)

// The parsers in this file take the response to a malformed value, which differs between a header and an XML element.

func parseRetentionMode(text string, errMalformed *apiError) (clusterpb.RetentionMode, error) {
	for mode, name := range retentionModeNames {
		if text == name {
			return mode, nil
		}
	}
	return 0, errMalformed.withMessage("The retention mode is %.64q, expected GOVERNANCE or COMPLIANCE.", text)
}

func parseLegalHold(text string, errMalformed *apiError) (bool, error) {
	if text != legalHoldNames[true] && text != legalHoldNames[false] {
		return false, errMalformed.withMessage("The legal hold is %.64q, expected ON or OFF.", text)
	}
	return text == legalHoldNames[true], nil
}

// parseRetention returns a lock without a retention if both texts are empty.
func (r *request) parseRetention(modeText, dateText string, errMalformed *apiError) (*object.Lock, error) {
	if modeText == "" && dateText == "" {
		return new(object.Lock), nil
	}
	mode, err := parseRetentionMode(modeText, errMalformed)
	if err != nil {
		return nil, err
	}
	until, err := time.Parse(time.RFC3339, strings.TrimSpace(dateText))
	if err != nil || until.UTC().Year() > maxRetainUntilYear {
		return nil, errMalformed.withMessage("The retain-until date is %.64q, expected a time such as 2030-01-01T00:00:00Z.", dateText)
	}
	if err := r.requireClusterTime(); err != nil {
		return nil, err
	}
	now := r.now()
	if !until.After(now) {
		return nil, errInvalidArgument.withMessage("The retain-until date is %s, expected a time after %s.", until.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	lock := indexpb.NewRetention(mode, until, now, r.source.Map().Header.ClockHistory, r.readMaxMeasuredMs())
	lock.RetainUntil.MeasuredMs += r.measureClockLead(now).Milliseconds()
	return lock, nil
}

// measureClockLead returns how far the cluster time now may be ahead of the clock by which the client has chosen a date.
// The period of a retention would otherwise be too short by that much. The request's signature is the only independent clock.
func (r *request) measureClockLead(now time.Time) time.Duration {
	arrivalTime, latestSigningTime := now.Add(-time.Since(r.startTime)), r.authorization.GetSigningTime().Add(time.Second)
	lead := max(arrivalTime.Sub(latestSigningTime), 0)
	if r.getHeader("Authorization") == "" { // A URL or a form can have been signed days ago.
		return min(lead, maxDateOffset)
	}
	return lead
}

// parseLockHeaders returns the lock that header requests for a new version, or nil.
func (r *request) parseLockHeaders(header http.Header) (*object.Lock, error) {
	modeText, dateText, holdText := header.Get(lockModeHeader), header.Get(retainUntilHeader), header.Get(legalHoldHeader)
	if modeText == "" && dateText == "" && holdText == "" {
		return nil, nil
	}
	for action, isUsed := range map[policy.Action]bool{policy.PutObjectRetention: modeText+dateText != "", policy.PutObjectLegalHold: holdText != ""} {
		if !isUsed {
			continue
		}
		if err := r.requireAction(action, errLockOutOfScope); err != nil {
			return nil, err
		}
	}
	lock, err := r.parseRetention(modeText, dateText, errInvalidArgument)
	if err == nil && holdText != "" {
		lock.LegalHold = new(bool)
		*lock.LegalHold, err = parseLegalHold(holdText, errInvalidArgument)
	}
	if err != nil {
		return nil, err
	}
	return lock, r.confirmObjectLock()
}

func (r *request) setLockHeaders(lock *object.Lock) {
	if lock.GetMode() != clusterpb.RetentionMode_RETENTION_NONE && r.allows(r.bucket, r.key, policy.GetObjectRetention) {
		r.setHeader("x-amz-object-lock-mode", retentionModeNames[lock.Mode])
		r.setHeader("x-amz-object-lock-retain-until-date", time.UnixMilli(lock.RetainUntil.GetTimeMs()).UTC().Format(time.RFC3339Nano))
	}
	if lock != nil && lock.LegalHold != nil && r.allows(r.bucket, r.key, policy.GetObjectLegalHold) {
		r.setHeader("x-amz-object-lock-legal-hold", legalHoldNames[*lock.LegalHold])
	}
}

func (r *request) requestsBypass() bool { return strings.EqualFold(r.getHeader(bypassHeader), "true") }

// bypassesGovernance ignores the header of an access key without the right, because clients send it for unlocked versions too.
func (r *request) bypassesGovernance(key string) bool {
	return r.requestsBypass() && r.allows(r.bucket, key, policy.BypassGovernanceRetention)
}

// confirmBypass precedes bypassesGovernance, because the cached map may lack a right that was just added.
func (r *request) confirmBypass(key string) error {
	return r.confirmOptionalRight(!r.requestsBypass() || r.bypassesGovernance(key))
}

// explainLockError returns err, unless it is the delay of a retention, or the refusal of a lock after the bypass header was ignored for key.
func (r *request) explainLockError(err error, key string) error {
	if delay := (*object.RetentionDelayError)(nil); errors.As(err, &delay) {
		return errSlowDown.withMessage("The retain-until date has passed, but after an outage or a step of the clocks the gateway cannot confirm "+
			"whether the retention has ended. Retry in %d s.", delay.Remaining/time.Second+1)
	}
	if errors.Is(err, object.ErrLocked) && r.requestsBypass() && !r.bypassesGovernance(key) {
		return errBypassDenied
	}
	return err
}

// readLock returns the lock of the request's version, which may be nil.
func (r *request) readLock() (*object.Lock, error) {
	if err := r.confirmObjectLock(); err != nil {
		return nil, err
	}
	version, err := r.store.Get(r.ctx, r.address())
	if err != nil {
		return nil, r.describeAbsentVersion(err)
	}
	r.setVersionHeader(&version.Info)
	return version.Metadata.Lock, nil
}

func (r *request) getObjectRetention() error {
	lock, err := r.readLock()
	if err != nil {
		return err
	}
	if lock.GetMode() == clusterpb.RetentionMode_RETENTION_NONE {
		return errNoSuchLock.withMessage("The version has no retention.")
	}
	document := newXMLDocument("Retention", 0)
	document.addText("Mode", retentionModeNames[lock.Mode])
	document.addTime("RetainUntilDate", time.UnixMilli(lock.RetainUntil.GetTimeMs()))
	return r.writeXML(http.StatusOK, document)
}

func (r *request) putObjectRetention() error {
	root, err := r.readXMLTree("Retention", xmlSchema{"Retention": "Mode? RetainUntilDate?"})
	if err != nil {
		return err
	}
	if err := r.confirmObjectLock(); err != nil {
		return err
	}
	retention, err := r.parseRetention(root.getText("Mode"), root.getText("RetainUntilDate"), errMalformedXML)
	if err != nil {
		return err
	}
	if err := r.confirmBypass(r.key); err != nil {
		return err
	}
	err = r.store.SetRetention(r.ctx, r.address(), retention, object.Conditions{BypassesGovernance: r.bypassesGovernance(r.key)})
	return r.finishLockChange(r.explainLockError(err, r.key), slog.String("mode", retentionModeNames[retention.Mode]),
		slog.Time("retain_until", time.UnixMilli(retention.RetainUntil.GetTimeMs())))
}

func (r *request) getObjectLegalHold() error {
	lock, err := r.readLock()
	if err != nil {
		return err
	}
	if lock == nil || lock.LegalHold == nil {
		return errNoSuchLock.withMessage("The version has never had a legal hold.")
	}
	document := newXMLDocument("LegalHold", 0)
	document.addText("Status", legalHoldNames[*lock.LegalHold])
	return r.writeXML(http.StatusOK, document)
}

func (r *request) putObjectLegalHold() error {
	root, err := r.readXMLTree("LegalHold", xmlSchema{"LegalHold": "Status"})
	if err != nil {
		return err
	}
	isHeld, err := parseLegalHold(root.getText("Status"), errMalformedXML)
	if err != nil {
		return err
	}
	if err := r.confirmObjectLock(); err != nil {
		return err
	}
	return r.finishLockChange(r.store.SetLegalHold(r.ctx, r.address(), isHeld), slog.Bool("legal_hold", isHeld))
}

// finishLockChange logs a change that may have taken effect, and sends the response.
func (r *request) finishLockChange(err error, details ...slog.Attr) error {
	address := r.address()
	if outcome, hasEffect := describeOutcome(err, "applied"); hasEffect {
		r.logChange("S3 object lock", slog.String("key", r.key), outcome, append(details, slog.String("version_id", address.VersionID))...)
	}
	if err != nil {
		return translateAbsentVersion(err, address)
	}
	return r.writeEmpty(http.StatusOK)
}
