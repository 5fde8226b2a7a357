package policy

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

// maxDepth exceeds the nesting of the values in a condition.
const maxDepth = 8

// decodeDocument is json.Unmarshal, except that it refuses a repeated name, which would drop a restriction silently.
func decodeDocument(document string) (any, error) {
	decoder := json.NewDecoder(strings.NewReader(strings.TrimPrefix(document, "\uFEFF")))
	decoder.UseNumber()
	value, err := decodeValue(decoder, 0)
	if err != nil {
		return nil, fmt.Errorf("the policy is not valid JSON: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("the policy has text after its JSON value")
	}
	return value, nil
}

func decodeValue(decoder *json.Decoder, depth int) (any, error) {
	first, err := decoder.Token()
	if _, isContainer := first.(json.Delim); !isContainer {
		return first, err
	}
	if depth == maxDepth {
		return nil, fmt.Errorf("it has more than %d levels", maxDepth)
	}
	var values []any
	for decoder.More() { // The names and values of an object alternate.
		value, err := decodeValue(decoder, depth+1)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	if _, err := decoder.Token(); err != nil || first == json.Delim('[') {
		return values, err
	}
	members := make(map[string]any, len(values)/2)
	for pair := range slices.Chunk(values, 2) {
		name := pair[0].(string)
		if _, isRepeated := members[name]; isRepeated {
			return nil, fmt.Errorf("an object has the name %.64q twice", name)
		}
		members[name] = pair[1]
	}
	return members, nil
}

// parseObject returns the members of element, whose names must be among allowedNames.
func parseObject(name string, element any, allowedNames ...string) (map[string]any, error) {
	members, isObject := element.(map[string]any)
	if !isObject {
		return nil, fmt.Errorf("%s is no JSON object", name)
	}
	for memberName := range members {
		if !slices.Contains(allowedNames, memberName) {
			return nil, fmt.Errorf("%s has the unsupported element %.64q; expected %s", name, memberName, strings.Join(allowedNames, ", "))
		}
	}
	return members, nil
}

// listValues treats a single value as an array of one.
func listValues(element any) []any {
	if values, isArray := element.([]any); isArray {
		return values
	}
	return []any{element}
}

func parseStrings(name string, element any) (texts []string, err error) {
	for _, value := range listValues(element) {
		switch typed := value.(type) {
		case string:
			texts = append(texts, typed)
		case bool:
			texts = append(texts, strconv.FormatBool(typed))
		default:
			return nil, fmt.Errorf("%s is missing, or neither a string nor an array of strings", name)
		}
	}
	if len(texts) == 0 {
		return nil, fmt.Errorf("%s is empty", name)
	}
	return texts, nil
}
