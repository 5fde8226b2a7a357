package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"github.com/tristore/tristore/internal/textfile"
)

// Load reads the cluster file at path.
func Load(path string) (*Cluster, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	parsed, err := Parse(contents, directory)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// Parse decodes and validates a cluster file whose relative paths start at baseDirectory.
func Parse(contents []byte, baseDirectory string) (*Cluster, error) {
	parsed, err := Decode(contents)
	if err != nil {
		return nil, err
	}
	if err := parsed.Complete(baseDirectory); err != nil {
		return nil, err
	}
	return parsed, nil
}

// Decode returns a cluster file as it is written, without Complete.
func Decode(contents []byte) (*Cluster, error) {
	decoded := &Cluster{FormatVersion: 1}
	contents, err := io.ReadAll(textfile.NewReader(bytes.NewReader(contents)))
	if err != nil {
		return nil, err
	}
	var document map[string]any
	if err := toml.Unmarshal(contents, &document); err != nil {
		return nil, describeDecodeError(err, contents)
	}
	// The version comes first, because another version can have any other keys.
	for key, value := range document {
		if version, isInteger := value.(int64); isInteger && strings.EqualFold(key, "format_version") {
			if err := checkFormatVersion(int(version)); err != nil {
				return nil, err
			}
		}
	}
	v := &validator{owners: make(map[string]string)}
	v.checkTable("", document, reflect.TypeFor[Cluster]())
	if len(v.problems) > 0 {
		return nil, errors.Join(v.problems...)
	}
	decoder := toml.NewDecoder(bytes.NewReader(contents))
	if err := decoder.DisallowUnknownFields().Decode(decoded); err != nil {
		return nil, describeDecodeError(err, contents)
	}
	return decoded, nil
}

func checkFormatVersion(version int) error {
	if version != FormatVersion {
		return fmt.Errorf("format_version is %d, but this release reads only version %d", version, FormatVersion)
	}
	return nil
}

func describeDecodeError(err error, contents []byte) error {
	if strict, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var unknownKeys []error
		for _, unknown := range strict.Errors {
			line, _ := unknown.Position()
			unknownKeys = append(unknownKeys, fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Key(), ".")))
		}
		return errors.Join(unknownKeys...)
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := syntax.Position()
		// The decoder would name only the first byte of a character, such as a no-break space.
		lineText := bytes.Split(contents, []byte("\n"))[line-1]
		if character, size := utf8.DecodeRune(lineText[min(column-1, len(lineText)):]); size > 1 {
			return fmt.Errorf("line %d: the character %#U is allowed only in strings and comments", line, character)
		}
		return fmt.Errorf("line %d: %w\n%s", line, err, syntax.String())
	}
	return err
}

// Encode returns the cluster file that describes c.
func (c *Cluster) Encode() ([]byte, error) { return toml.Marshal(c) }
