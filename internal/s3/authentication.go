package s3

import (
	"slices"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/session"
)

// checkAccess sets the principal and r.bucket if verifySignature accepts the secret of the request's access key
// or session, and that principal may perform the operation.
func (r *request) checkAccess(verifySignature func(secretKey string) error) error {
	if err := r.confirmAccess(); err != nil {
		return err
	}
	token, err := r.parseSessionToken()
	if err != nil {
		return err
	}
	err = r.checkWithFreshMap(func() error {
		if err := r.authenticate(token, verifySignature); err != nil {
			return err
		}
		return r.authorize()
	})
	r.isAdmitted = err == nil
	return err
}

// authorizeSigner applies r.clusterMap to a request whose signature is verified.
func (r *request) authorizeSigner() error {
	signer, err := r.findSigner(r.clusterMap)
	if err != nil {
		return err
	}
	r.accessKey = signer
	if err := r.updatePrincipal(); err != nil {
		return err
	}
	return r.authorize()
}

// parseSessionToken sets r.claims, and returns "" without a session. A permanent key's request may carry a foreign token,
// which a client has found in its environment.
func (r *request) parseSessionToken() (token string, err error) {
	token = r.getRequestValue("X-Amz-Security-Token", "x-amz-security-token")
	if token == "" || r.clusterMap.AccessKeys[r.authorization.AccessKeyID] != nil || !session.IsSession(r.authorization.AccessKeyID, token) {
		return "", nil
	}
	if r.claims, err = session.ParseToken(r.authorization.AccessKeyID, token); err != nil {
		return "", err
	}
	return token, r.checkSessionExpiry()
}

// checkSessionExpiry requires that the session is valid by the clock of every site, while the sites disagree about the time.
func (r *request) checkSessionExpiry() error {
	timeErr := r.requireClusterTime()
	if timeErr == nil {
		return r.checkExpiry(func(now time.Time) error { return session.CheckExpiry(r.claims, now) })
	}
	if siteTimes := r.listSiteTimes(); len(siteTimes) == 0 || session.CheckExpiry(r.claims, siteTimes[len(siteTimes)-1]) != nil {
		return timeErr
	}
	return nil
}

// authenticate sets r.accessKey and r.principal.
func (r *request) authenticate(token string, verifySignature func(secretKey string) error) (err error) {
	if r.accessKey, err = r.findSigner(r.clusterMap); err != nil {
		return err
	}
	secret, err := r.keys.DecryptSecret(r.accessKey)
	if err != nil {
		return err
	}
	if r.claims != nil {
		secret = session.DeriveSecret(secret, token)
	}
	if err := verifySignature(secret); err != nil {
		return err
	}
	if r.accessKey.ReadOnlyAdmin {
		return errAccessDenied.withMessage("A read-only administrator's key has no access to the S3 API.")
	}
	if r.accessKey.AdminOnly {
		return errAccessDenied.withMessage("This administrator's key has no access to the S3 API. Use the key in s3-key.json, or create one with 'tristore admin keys create'.")
	}
	if document := r.claims.GetPolicy(); document != "" {
		if r.principal.SessionPolicy, err = r.sessionPolicies.getPolicy(document); err != nil {
			return session.ErrInvalidToken
		}
	}
	return r.updatePrincipal()
}

// findSigner returns the active row of the request's access key, or of its session's issuer.
func (r *request) findSigner(clusterMap *cluster.Map) (*clusterpb.AccessKey, error) {
	if clusterMap.Announced != nil && slices.ContainsFunc([]string{r.authorization.AccessKeyID, r.claims.GetIssuerId(), r.claims.GetAssumerId()}, clusterMap.IsKeyOutdated) {
		return nil, errOutdatedRights
	}
	if r.claims != nil {
		return session.FindIssuer(clusterMap, r.claims)
	}
	key := clusterMap.AccessKeys[r.authorization.AccessKeyID]
	if key == nil || key.Revoked || !cluster.CanSign(key) {
		return nil, errInvalidAccessKeyID
	}
	return key, nil
}

// updatePrincipal applies r.accessKey.
func (r *request) updatePrincipal() (err error) {
	key, principal := r.accessKey, &r.principal
	principal.Owner, principal.KeyID, principal.Subject = key.Owner, key.Id, r.claims.GetSubject()
	principal.MayBypassGovernance, principal.KeyPolicy = key.BypassGovernance || len(key.Scopes) > 0, nil
	if len(key.Scopes) > 0 || key.Policy != "" || key.Role != nil {
		principal.KeyPolicy, err = r.keyPolicies.getPolicy(key, func() (*policy.Policy, error) { return policy.CompileKey(key) })
	}
	return err
}
