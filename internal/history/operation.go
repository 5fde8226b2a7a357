// Package history records what S3 clients sent and received, and checks the record against the
// promises P1 (durability), P2 (consistency), P3 (listing) and P4 (site outage).
//
// Invariants:
//  1. Check is sound: it reports a violation only if no correct store could have produced the history.
//  2. A history contains every mutation that was sent for the keys that it owns, whatever the outcome.
//     Those keys did not exist before it.
//  3. Every PUT of a key has its own body (see package payload). A read that matches several PUTs is
//     counted in Report.AmbiguousReadCount and constrains nothing.
package history

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Kind is the type of an operation. The values are part of the file format.
type Kind uint8

// The operation kinds. A multipart upload is one Put, whose interval contains CompleteMultipartUpload.
const (
	Put Kind = iota
	Get
	Head
	Delete
	List
	KindCount = iota
)

func (k Kind) String() string { return [...]string{"PUT", "GET", "HEAD", "DELETE", "LIST"}[k] }

// IsMutation reports whether operations of this kind change their key.
func (k Kind) IsMutation() bool { return k == Put || k == Delete }

// Outcome is what the client learned. The values are part of the file format.
type Outcome uint8

// The outcomes.
const (
	// OK is an acknowledged mutation or a successful read.
	OK Outcome = iota
	// NotFound is a Get or Head of an absent key.
	NotFound
	// Refused is 503 SlowDown. See Options.RefusalsHaveNoEffect.
	Refused
	// Unknown is a timeout, a broken connection or a server error. A mutation may take effect at any
	// time after its start, or never.
	Unknown
	// Failed is an error that guarantees no effect: the request was not sent, or was rejected as invalid.
	Failed
	// Corrupt is a successful response with wrong content: body bytes that do not belong to their
	// seed, a wrong ETag or a malformed listing.
	Corrupt
	OutcomeCount = iota
)

func (o Outcome) String() string {
	return [...]string{"ok", "not_found", "refused", "unknown", "failed", "corrupt"}[o]
}

// IsSuccess reports whether the store answered the request.
func (o Outcome) IsSuccess() bool { return o == OK || o == NotFound }

// Version identifies the content that a Put wrote or a read returned.
type Version struct {
	// Seed is the payload seed, or 0 if the response had no body (Head, List).
	Seed uint64
	// Size is the object size in bytes.
	Size int64
	// ETag is HashETag of the entity tag, or 0 if it is not known.
	ETag uint64
}

// HashETag returns the value of Version.ETag for an entity tag with or without quotes.
func HashETag(etag string) uint64 {
	if etag == "" {
		return 0
	}
	return xxhash.Sum64String(strings.Trim(etag, `"`)) | 1
}

// Operation is one request and its result.
type Operation struct {
	Kind    Kind
	Outcome Outcome
	// ReadBack marks a Get made after all faults ended. If it fails, the object is unreadable (P1).
	ReadBack bool
	// Abandoned marks a request whose connection the client closed on purpose. P4 does not apply to it.
	Abandoned bool
	// Status is the HTTP status, or 0. It appears in messages only.
	Status uint16
	// Endpoint is an index into Header.Endpoints.
	Endpoint uint16
	// Start is a time before the request was sent and End a time after the result arrived, in Unix
	// nanoseconds (see Clock). An operation precedes another if its End is less than the other's Start.
	Start, End int64
	// Key is the object key or, for List, the prefix.
	Key string
	// Version is set for every Put, and for a Get or Head with outcome OK.
	Version Version
	// Page is set for a List with outcome OK.
	Page *Page
}

// Page is one LIST response. Each page of a paginated listing is its own operation.
type Page struct {
	// After is the start-after parameter or, with a continuation token, the last entry of the previous pages.
	After     string
	Delimiter string
	Truncated bool
	// Entries holds the objects in response order.
	Entries []Entry
	// CommonPrefixes holds the common prefixes in response order.
	CommonPrefixes []string
}

// Entry is one object of a Page.
type Entry struct {
	Key string
	// Size and ETag are as in Version.
	Size int64
	ETag uint64
}

// Last returns the greatest key or common prefix that ends the page, or After if it is empty.
// It is the After of the next page.
func (p *Page) Last() string {
	last := p.After
	if count := len(p.Entries); count > 0 {
		last = max(last, p.Entries[count-1].Key)
	}
	if count := len(p.CommonPrefixes); count > 0 {
		last = max(last, p.CommonPrefixes[count-1])
	}
	return last
}

func (o *Operation) String() string {
	text := fmt.Sprintf("%s %q [%d, %d] %s", o.Kind, o.Key, o.Start, o.End, o.Outcome)
	if o.Status != 0 {
		text += fmt.Sprintf(" status=%d", o.Status)
	}
	if o.Version != (Version{}) {
		text += fmt.Sprintf(" seed=%x size=%d etag=%x", o.Version.Seed, o.Version.Size, o.Version.ETag)
	}
	if o.Page != nil {
		text += fmt.Sprintf(" after=%q last=%q truncated=%t", o.Page.After, o.Page.Last(), o.Page.Truncated)
	}
	return text + fmt.Sprintf(" endpoint=%d", o.Endpoint)
}

// Header describes the client process that recorded a history. The zero value describes the only
// client of a bucket that was empty.
type Header struct {
	// Clock names the clock of the timestamps, usually by host name. Options.ClockUncertainty applies
	// between histories whose names differ.
	Clock     string   `json:"clock,omitempty"`
	Bucket    string   `json:"bucket,omitempty"`
	Endpoints []string `json:"endpoints,omitempty"`
	// PrivateKeySuffix ends the keys that only this client writes. If no history of a check declares a
	// suffix, the histories own all keys. Otherwise the check ignores keys with undeclared suffixes,
	// which belong to other clients or earlier runs.
	PrivateKeySuffix string `json:"private_key_suffix,omitempty"`
	// SharedKeySuffix ends the keys that ClientCount clients write. They are checked only if the
	// histories of all those clients are present.
	SharedKeySuffix string `json:"shared_key_suffix,omitempty"`
	ClientIndex     int    `json:"client_index,omitempty"`
	ClientCount     int    `json:"client_count,omitempty"`
}

// History is the operations of one client process, in any order.
type History struct {
	Header     Header
	Operations []Operation
}
