// Package format encodes and verifies stripes, without I/O. docs/formats/stripe.md describes the bytes.
package format

import "errors"

// ErrCorrupt reports stored bytes that fail their checksums and cannot be decoded from other slots.
var ErrCorrupt = errors.New("stripe is corrupt")
