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

// AccessKey describes an access key. CreateKey takes Owner, and Admin, ReadOnlyAdmin, Unrestricted or Scopes.
type AccessKey struct {
	ID string `json:"access_key"`
	// Secret is returned once, when the key is created.
	Secret  string    `json:"secret_key,omitempty"`
	Owner   string    `json:"owner"`
	Admin   bool      `json:"admin"`
	Revoked bool      `json:"revoked"`
	Scopes  []Scope   `json:"scopes"`
	Created time.Time `json:"created,omitzero"`
	// ReadOnlyAdmin allows the dashboard and the endpoints that change nothing, and no S3 request.
	ReadOnlyAdmin bool `json:"read_only_admin"`
	// Unrestricted is true of a key without scopes, which may use everything that its owner owns.
	Unrestricted bool `json:"unrestricted"`
}

// Scope allows reads or writes of the keys with a prefix.
type Scope struct {
	Bucket string `json:"bucket"`
	Prefix string `json:"prefix"`
	Read   bool   `json:"read"`
	Write  bool   `json:"write"`
	// Put allows the uploads of Write, without deletions and bucket changes.
	Put bool `json:"put"`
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
}

// ScopeRequest replaces the scopes of an access key. It has either Scopes or Unrestricted.
type ScopeRequest struct {
	ID           string  `json:"access_key"`
	Scopes       []Scope `json:"scopes"`
	Unrestricted bool    `json:"unrestricted"`
}
