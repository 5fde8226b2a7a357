package encryption

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
)

var label, plaintext = []byte("label"), []byte("plaintext")

func wrapUnder(key *MasterKey) []byte {
	return mustSucceed(Wrap(key.ID(), mustSucceed(key.DeriveWrappingKey(key.ID())), label, plaintext))
}

func TestNewestFileOpensWhatEveryPredecessorWrapped(t *testing.T) {
	var key *MasterKey
	var values [][]byte
	for range 3 {
		key = mustSucceed(DecodeMasterKey(mustSucceed(GenerateMasterKey(key).Encode())))
		values = append(values, wrapUnder(key))
	}
	for index, wrapped := range values {
		if actual, err := key.Unwrap(label, wrapped); !bytes.Equal(actual, plaintext) {
			t.Errorf("value %d gave %q and error %v, expected %q", index, actual, err, plaintext)
		}
	}
}

func TestWrongKeyNamesTheExpectedOne(t *testing.T) {
	predecessor := GenerateMasterKey(nil)
	key := GenerateMasterKey(predecessor)
	for _, wrongKey := range []*MasterKey{nil, predecessor, GenerateMasterKey(nil)} {
		if _, err := wrongKey.Unwrap(label, wrapUnder(key)); !errors.Is(err, ErrWrongKey) || !strings.Contains(err.Error(), key.ID().String()) {
			t.Errorf("the error is %v, expected ErrWrongKey with the ID %v", err, key.ID())
		}
	}
}

func TestDamagedValueIsRefused(t *testing.T) {
	key := GenerateMasterKey(nil)
	wrapped := wrapUnder(key)
	if _, err := key.Unwrap([]byte("other"), wrapped); err == nil {
		t.Error("another label was accepted")
	}
	for offset := range wrapped {
		damaged := bytes.Clone(wrapped)
		damaged[offset] ^= 1
		for _, value := range [][]byte{damaged, wrapped[:offset]} {
			if _, err := key.Unwrap(label, value); err == nil {
				t.Errorf("a value of %d bytes with damage at offset %d was accepted", len(value), offset)
			}
		}
	}
}

func TestDamagedFileGivesNoOtherKey(t *testing.T) {
	key := GenerateMasterKey(GenerateMasterKey(nil))
	encoded := mustSucceed(key.Encode())
	for offset := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[offset] ^= 1
		if decoded, err := DecodeMasterKey(damaged); err == nil && !slices.Equal(decoded.ListIDs(), key.ListIDs()) {
			t.Errorf("damage at offset %d gave the keys %x, expected %x or an error", offset, decoded.ListIDs(), key.ListIDs())
		}
	}
	if _, err := DecodeMasterKey(bytes.Replace(encoded, []byte(": 1,"), []byte(": 2,"), 1)); err == nil {
		t.Error("format_version 2 was accepted")
	}
	if _, err := DecodeMasterKey([]byte("\ufeff" + strings.ReplaceAll(string(encoded), "\n", "\r\n"))); err != nil {
		t.Errorf("a file with a byte order mark and CRLF gave error %v", err)
	}
}
