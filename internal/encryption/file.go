package encryption

import (
	"bytes"
	"encoding/json"
	"fmt"
)

const fileFormatVersion = 1

// masterKeyFile is the JSON form of a MasterKey.
type masterKeyFile struct {
	FormatVersion int    `json:"format_version"`
	ID            string `json:"id"`
	Key           secret `json:"key"`
	// Predecessors is an encrypted JSON array of keys, newest first.
	Predecessors []byte `json:"predecessors"`
}

// Encode returns the contents of master-key.json. k is not nil.
func (k *MasterKey) Encode() ([]byte, error) {
	predecessors, err := json.Marshal(k.chain[1:])
	if err != nil {
		return nil, err
	}
	file := masterKeyFile{FormatVersion: fileFormatVersion, ID: k.ID().String(), Key: k.chain[0]}
	file.Predecessors = file.Key.deriveKey("predecessors").newAEAD().Seal(nil, nil, predecessors, nil)
	encoded, err := json.MarshalIndent(file, "", "  ")
	return append(encoded, '\n'), err
}

// DecodeMasterKey reverses Encode, and detects a damaged file.
func DecodeMasterKey(encoded []byte) (*MasterKey, error) {
	var file masterKeyFile
	if err := json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\ufeff")), &file); err != nil {
		return nil, err
	}
	if file.FormatVersion != fileFormatVersion {
		return nil, fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, fileFormatVersion)
	}
	if actualID := file.Key.computeID().String(); actualID != file.ID {
		return nil, fmt.Errorf("the file is damaged: key has the ID %s, and id is %q", actualID, file.ID)
	}
	plaintext, err := file.Key.deriveKey("predecessors").newAEAD().Open(nil, nil, file.Predecessors, nil)
	var predecessors []secret
	if err == nil {
		err = json.Unmarshal(plaintext, &predecessors)
	}
	if err != nil {
		return nil, fmt.Errorf("the file is damaged: predecessors: %w", err)
	}
	masterKey := &MasterKey{chain: append([]secret{file.Key}, predecessors...)}
	for _, key := range masterKey.chain {
		if len(key) != keyLength {
			return nil, fmt.Errorf("a key has %d bytes, expected %d", len(key), keyLength)
		}
	}
	return masterKey, nil
}
