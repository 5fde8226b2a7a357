package config

import (
	"encoding"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// checkValue reports what the decoder would accept, or would describe in terms of Go: a value of
// the wrong type, surrounding spaces, and keys that differ only in letter case.
func (v *validator) checkValue(key string, value any, target reflect.Type) {
	if target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	actual, expected := describeKind(reflect.TypeOf(value).Kind()), describeKind(target.Kind())
	if reflect.PointerTo(target).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()) {
		if err := reflect.New(target).Interface().(encoding.TextUnmarshaler).UnmarshalText(fmt.Append(nil, value)); err != nil {
			v.report("%s: %w", key, err)
		}
		return
	}
	if actual != expected {
		v.report("%s is %s (%v), expected %s", key, actual, value, expected)
		return
	}
	switch value := value.(type) {
	case string:
		if value != strings.TrimSpace(value) {
			v.report("%s is %q, which starts or ends with a space", key, value)
		}
	case []any:
		for i, element := range value {
			v.checkValue(fmt.Sprintf("%s[%d]", key, i), element, target.Elem())
		}
	case map[string]any:
		if target.Kind() == reflect.Struct {
			v.checkTable(key+".", value, target)
		}
	}
}

func (v *validator) checkTable(prefix string, table map[string]any, target reflect.Type) {
	for _, name := range slices.Sorted(maps.Keys(table)) {
		for field := range target.Fields() {
			if fieldName, _, _ := strings.Cut(field.Tag.Get("toml"), ","); strings.EqualFold(name, fieldName) {
				v.claim("the key "+prefix+fieldName, fmt.Sprintf("%q", name))
				v.checkValue(prefix+name, table[name], field.Type)
			}
		}
	}
}

func describeKind(kind reflect.Kind) string {
	switch kind {
	case reflect.String:
		return "a string"
	case reflect.Bool:
		return "a boolean"
	case reflect.Float64:
		return "a fraction"
	case reflect.Slice:
		return "an array"
	case reflect.Map, reflect.Struct:
		return "a table"
	default:
		return "an integer"
	}
}
