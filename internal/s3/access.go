package s3

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/s3/sigv4"
)

// target is what an operation's action applies to.
type target uint8

const (
	// targetAddress is the bucket, the key or the listed prefix of the request.
	targetAddress target = iota
	// targetListedKeys is the keys in the body. The operation authorizes each.
	targetListedKeys
	// targetForm is the key of a POST form. The operation authenticates the form and authorizes it.
	targetForm
	// targetService is no existing bucket.
	targetService
	// targetUnauthenticated requires no S3 signature.
	targetUnauthenticated
)

// admit authenticates and authorizes the request.
func (r *request) admit() error {
	if r.operation.target == targetUnauthenticated || r.operation.target == targetForm {
		return nil
	}
	err := r.parseAuthorization()
	if errors.Is(err, sigv4.ErrAnonymous) && r.clusterMap.AllowsAnonymousReads() {
		return r.admitAnonymous()
	}
	if err != nil {
		return err
	}
	// A signature must not verify a length that chunked coding overrides, unless the signed decoded length bounds the body.
	hasDecodedLength := r.authorization.IsStreaming() && r.getHeader("X-Amz-Decoded-Content-Length") != ""
	if r.http.ContentLength < 0 && !hasDecodedLength {
		delete(r.http.Header, "Content-Length")
	}
	err = r.checkAccess(func(secretKey string) error {
		return r.verifier.Verify(&r.authorization, r.http, r.query, secretKey)
	})
	if err != nil {
		return err
	}
	r.moveQueryToHeaders()
	return r.checkRequest(r.http.Header)
}

// admitAnonymous never asks control, which anyone could load otherwise.
func (r *request) admitAnonymous() error {
	r.isMapFresh = true
	if err := r.confirmAccess(); err != nil {
		return err
	}
	if err := r.authorizeAnonymous(); err != nil {
		return err
	}
	r.isAdmitted = true
	for _, parameter := range r.query {
		if hasPrefixFold(parameter.Name, "response-") { // Anyone could serve an upload as a web page.
			return errInvalidRequest.withMessage("An unsigned request cannot have the parameter %.64s.", parameter.Name)
		}
	}
	r.moveQueryToHeaders()
	return r.checkRequest(r.http.Header)
}

// authorizeAnonymous does not reveal whether the bucket exists.
func (r *request) authorizeAnonymous() error {
	if !r.clusterMap.AllowsAnonymousReads() || r.operation.target != targetAddress || !isReadMethod(r.http.Method) || r.authorize() != nil {
		return errAccessDenied.withMessage("The request is not signed, and no bucket policy allows it.")
	}
	return nil
}

// parseAuthorization sets r.authorization. While the sites disagree about the time, any of them may be right: a signed
// header must be recent for one, and a presigned URL must be unexpired for all.
func (r *request) parseAuthorization() (err error) {
	var siteTimes []time.Time
	timeErr, isPresigned := r.requireClusterTime(), r.query.Has("X-Amz-Signature")
	if timeErr != nil {
		siteTimes = r.listSiteTimes()
	}
	if timeErr == nil || len(siteTimes) == 0 && !isPresigned {
		r.authorization, err = sigv4.Parse(r.http, r.query, r.now())
		needsExpiryCheck := isTimeError(err) || err == nil && isPresigned && len(r.listLaterSiteTimes()) > 0
		if timeErr != nil || !needsExpiryCheck {
			return err
		}
		return r.checkExpiry(func(now time.Time) (err error) {
			r.authorization, err = sigv4.Parse(r.http, r.query, now)
			return err
		})
	}
	if isPresigned {
		siteTimes = siteTimes[max(0, len(siteTimes)-1):]
	}
	for _, now := range siteTimes {
		r.authorization, err = sigv4.Parse(r.http, r.query, now)
		if !isTimeError(err) {
			return err
		}
	}
	return timeErr
}

func isTimeError(err error) bool {
	if err == nil {
		return false
	}
	_, isSkewed := errors.AsType[*sigv4.ClockSkewError](err)
	return isSkewed || errors.Is(err, sigv4.ErrExpired)
}

func (r *request) listLaterSiteTimes() []time.Time {
	if r.listSiteTimes == nil {
		return nil
	}
	return r.listSiteTimes()
}

// checkExpiry returns the result of check for the cluster time, which must be known. It returns SlowDown instead if
// this gateway's clock may have jumped past the expiry, or the cluster time may have lost an outage in which that passed.
func (r *request) checkExpiry(check func(now time.Time) error) error {
	if check(r.now()) != nil {
		if r.isTimeConfirmed != nil && !r.isTimeConfirmed() {
			return errSlowDown.withMessage("This gateway cannot check the date of the request until control has confirmed its time.")
		}
		return check(r.now()) // Control may have corrected the time meanwhile.
	}
	if siteTimes := r.listLaterSiteTimes(); len(siteTimes) > 0 && check(siteTimes[len(siteTimes)-1]) != nil {
		return errSlowDown.withMessage("The request has expired by the clock of one site, and the clocks of the other two are behind the cluster time.")
	}
	return nil
}

// requireClusterTime precedes the check of an expiry, which the local clock alone could postpone.
func (r *request) requireClusterTime() error {
	if r.isTimeKnown != nil && !r.isTimeKnown() {
		return errSlowDown.withMessage("This gateway cannot check the expiry of the request, because it does not know the cluster time yet.")
	}
	return nil
}

// checkRequest validates the query and header of an authorized request, and sets r.conditions.
func (r *request) checkRequest(header http.Header) error {
	if err := r.checkParameters(); err != nil {
		return err
	}
	if err := r.checkHeaders(header); err != nil {
		return err
	}
	if algorithm := header.Get(encryptionHeader); algorithm != "" {
		if err := r.confirmEncryption(algorithm, errInvalidArgument); err != nil {
			return err
		}
	}
	r.conditions = parseConditions(header)
	if r.conditions.ifMatch != "" {
		if err := r.checkOverride("if-match", "if-unmodified-since"); err != nil {
			return err
		}
	}
	if r.conditions.revealsObject() && !isReadMethod(r.http.Method) {
		if err := r.requireAction(policy.GetObject, errConditionOutOfScope); err != nil {
			return err
		}
	}
	if header.Get("X-Amz-Acl") != "" && !isReadMethod(r.http.Method) {
		if err := r.requireCheck(r.checkRequestedACL); err != nil {
			return err
		}
	}
	if owner := header.Get("X-Amz-Expected-Bucket-Owner"); owner != "" {
		if err := r.requireCheck(func() error { return r.checkExpectedOwner(r.bucket, owner) }); err != nil {
			return err
		}
	}
	return r.confirmInitialObjectLock()
}

// checkOverride refuses a request in which the header name cancels the header overriddenName, and only the latter is signed.
func (r *request) checkOverride(name, overriddenName string) error {
	if r.authorization.SignsHeader(overriddenName) && !r.authorization.SignsHeader(name) {
		return errAccessDenied.withMessage("The unsigned header %s cannot cancel the signed header %s.", name, overriddenName)
	}
	return nil
}

// checkExpectedOwner compares owner, unless it is empty, with that of bucket. A nil bucket is one that the principal would own.
func (r *request) checkExpectedOwner(bucket *clusterpb.Bucket, owner string) error {
	if owner != "" && owner != cmp.Or(bucket.GetOwner(), r.principal.Owner) {
		return errAccessDenied.withMessage("The bucket's owner is not %.64q.", owner)
	}
	return nil
}
