package adminapi

import "time"

// KeyList holds every access key, oldest first, without secrets.
type KeyList struct {
	Keys []AccessKey `json:"keys"`
}

// AccessKey describes an access key. CreateKey takes Owner, Admin and Scopes.
type AccessKey struct {
	ID string `json:"access_key"`
	// Secret is returned once, when the key is created.
	Secret  string    `json:"secret_key,omitempty"`
	Owner   string    `json:"owner"`
	Admin   bool      `json:"admin"`
	Revoked bool      `json:"revoked"`
	Scopes  []Scope   `json:"scopes"`
	Created time.Time `json:"created,omitzero"`
}

// Scope allows reads or writes of the keys with a prefix. A key without scopes may use everything
// that its owner owns.
type Scope struct {
	Bucket string `json:"bucket"` // empty for every bucket of the owner
	Prefix string `json:"prefix"`
	Read   bool   `json:"read"`
	Write  bool   `json:"write"`
}

// KeyRequest names an access key.
type KeyRequest struct {
	ID string `json:"access_key"`
}

// ScopeRequest replaces the scopes of an access key.
type ScopeRequest struct {
	ID     string  `json:"access_key"`
	Scopes []Scope `json:"scopes"`
}
