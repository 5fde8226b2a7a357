package adminapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"time"
)

// AllBuckets, as the bucket of a Scope, selects every bucket of the owner.
const AllBuckets = "*"

// KeyList holds every access key, oldest first, without secrets.
type KeyList struct {
	Keys []AccessKey `json:"keys"`
}

// AccessKey describes an access key. CreateKey takes Owner, BypassGovernance, and Admin, AdminOnly, ReadOnlyAdmin, Unrestricted, Scopes or Policy.
type AccessKey struct {
	ID string `json:"access_key"`
	// Secret is returned once, when the key is created.
	Secret  string    `json:"secret_key,omitempty"`
	Owner   string    `json:"owner"`
	Admin   bool      `json:"admin"`
	Revoked bool      `json:"revoked"`
	Scopes  []Scope   `json:"scopes"`
	Created time.Time `json:"created,omitzero"`
	// AdminOnly is Admin without access to the S3 API.
	AdminOnly bool `json:"admin_only,omitempty"`
	// ReadOnlyAdmin allows the dashboard and the endpoints that change nothing, and no S3 request.
	ReadOnlyAdmin bool `json:"read_only_admin"`
	// Unrestricted is true of a key without scopes, which may use everything that its owner owns.
	Unrestricted bool `json:"unrestricted"`
	// BypassGovernance adds that right of a Scope to a key without scopes.
	BypassGovernance bool `json:"bypass_governance,omitempty"`
	// Policy is a policy document, which replaces Scopes.
	Policy string `json:"policy,omitempty"`
	// Trust is present in a role, whose ID is its ARN.
	Trust *Trust `json:"trust,omitempty"`
}

// Trust names who can assume a role.
type Trust struct {
	AccessKeys []string `json:"access_keys,omitempty"`
	// OIDCIssuer is the URL of an OpenID Connect provider, whose tokens must name OIDCAudience.
	OIDCIssuer   string `json:"oidc_issuer,omitempty"`
	OIDCAudience string `json:"oidc_audience,omitempty"`
}

// RoleRequest creates or replaces a role.
type RoleRequest struct {
	Owner  string `json:"owner"`
	Name   string `json:"name"`
	Policy string `json:"policy"`
	Trust  Trust  `json:"trust"`
}

// SessionRequest names the sessions of an access key or a role.
type SessionRequest struct {
	ID string `json:"access_key"`
	// Subject, unless it is nil, selects the sessions of one subject.
	Subject *string `json:"subject,omitempty"`
}

// Scope allows reads or writes of the keys with a prefix.
type Scope struct {
	Bucket string `json:"bucket"`
	Prefix string `json:"prefix"`
	Read   bool   `json:"read"`
	Write  bool   `json:"write"`
	// Put allows the uploads of Write, without deletions and bucket changes.
	Put bool `json:"put"`
	// DeleteVersions allows deleting and tagging a version by its ID.
	DeleteVersions bool `json:"delete_versions,omitempty"`
	// Lock allows setting retentions and legal holds.
	Lock bool `json:"lock,omitempty"`
	// BypassGovernance lets those two disregard a retention in governance mode. Only the admin certificate grants it.
	BypassGovernance bool `json:"bypass_governance,omitempty"`
}

// UnmarshalJSON refuses a scope without a prefix, because the empty prefix selects the whole bucket.
func (s *Scope) UnmarshalJSON(data []byte) error {
	type scopeFields Scope // has no UnmarshalJSON
	var decoded struct {
		scopeFields
		Prefix *string `json:"prefix"`
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&decoded); err != nil {
		return err
	}
	if decoded.Prefix == nil {
		return errors.New(`a scope has no "prefix", expected a string, which is "" for the whole bucket`)
	}
	*s = Scope(decoded.scopeFields)
	s.Prefix = *decoded.Prefix
	return nil
}

// KeyRequest names an access key.
type KeyRequest struct {
	ID string `json:"access_key"`
	// CreatedSince makes RevokeKey also revoke every key, role and destination that was created at or after
	// this time, even the last administrator's key. It needs the admin certificate.
	CreatedSince time.Time `json:"created_since,omitzero"`
}

// Revocation describes a revoked key, and what KeyRequest.CreatedSince removed with it.
type Revocation struct {
	AccessKey
	// FurtherKeys has the IDs of keys and roles.
	FurtherKeys  []string `json:"further_keys,omitempty"`
	Destinations []string `json:"destinations,omitempty"`
}

// ScopeRequest replaces the restriction of an access key. It has one of Scopes, Policy and Unrestricted.
type ScopeRequest struct {
	ID           string  `json:"access_key"`
	Scopes       []Scope `json:"scopes"`
	Unrestricted bool    `json:"unrestricted"`
	Policy       string  `json:"policy,omitempty"`
	// BypassGovernance is as in AccessKey.
	BypassGovernance bool `json:"bypass_governance,omitempty"`
}
