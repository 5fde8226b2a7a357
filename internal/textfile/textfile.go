// Package textfile reads the UTF-8 files that operators may have saved with an editor.
package textfile

import (
	"bytes"
	"os"
)

// Read returns the contents of the file at path without a leading byte order mark, which the decoders of JSON and PEM do not accept.
func Read(path string) ([]byte, error) {
	contents, err := os.ReadFile(path)
	return bytes.TrimPrefix(contents, []byte("\ufeff")), err
}
