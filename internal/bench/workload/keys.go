package workload

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The placeholders of a key template.
const (
	datePlaceholder = "{date}"
	userPlaceholder = "{user}"
	timePlaceholder = "{time}"
	uuidPlaceholder = "{uuid}"
)

// KeyShapes returns the named key templates. {time} is in nanoseconds, so "increasing" keys strictly increase.
func KeyShapes() map[string]string {
	return map[string]string{
		"photo":      "{date}/{user}/{uuid}.jpg",
		"flat":       "{date}/{uuid}.jpg",
		"user-first": "{user}/{date}/{uuid}.jpg",
		"random":     "{uuid}.jpg",
		"increasing": "{date}/{time}-{uuid}.jpg",
	}
}

// keyTemplate is a sequence of placeholders and literal text that ends with {uuid} and one literal.
type keyTemplate []string

// keyFields holds the values of the placeholders. The last group of the UUID is tag.
type keyFields struct {
	date      string
	user      uint32
	timestamp int64
	random    uint64
	tag       string
}

func parseKeyTemplate(shape string) (keyTemplate, error) {
	text, isNamed := KeyShapes()[strings.ToLower(shape)]
	if !isNamed {
		text = shape
	}
	var template keyTemplate
	for {
		start, end := strings.IndexByte(text, '{'), strings.IndexByte(text, '}')+1
		if start < 0 {
			break
		}
		if end < start || !slices.Contains([]string{datePlaceholder, userPlaceholder, timePlaceholder, uuidPlaceholder}, text[start:end]) {
			return nil, fmt.Errorf("key shape %q: the placeholders are {date}, {user}, {time} and {uuid}", shape)
		}
		template, text = append(template, text[:start], text[start:end]), text[end:]
	}
	if len(template) == 0 || template[len(template)-1] != uuidPlaceholder {
		return nil, fmt.Errorf("key shape %q: expected photo, flat, user-first, random, increasing, or a template whose last placeholder is {uuid}", shape)
	}
	return append(template, text), nil
}

// formatSuffix returns the text that ends every key with the given tag.
func (t keyTemplate) formatSuffix(tag string) string { return tag + t[len(t)-1] }

// truncateBefore returns the part of the template that precedes all the given placeholders.
func (t keyTemplate) truncateBefore(placeholders ...string) keyTemplate {
	return t[:slices.IndexFunc(t, func(part string) bool { return slices.Contains(placeholders, part) })]
}

func (t keyTemplate) format(fields keyFields) string {
	key := make([]byte, 0, 128)
	var raw [12]byte
	for _, part := range t {
		switch part {
		case datePlaceholder:
			key = append(key, fields.date...)
		case userPlaceholder:
			key = hex.AppendEncode(key, binary.BigEndian.AppendUint32(raw[:0], fields.user))
		case timePlaceholder:
			key = strconv.AppendInt(key, fields.timestamp, 10)
		case uuidPlaceholder:
			random := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(raw[:0], fields.random), uint16(mixBits(fields.random)))
			for _, group := range [...][]byte{random[:4], random[4:6], random[6:8], random[8:]} {
				key = append(hex.AppendEncode(key, group), '-')
			}
			key = append(key, fields.tag...)
		default:
			key = append(key, part...)
		}
	}
	return string(key)
}

// mixBits is the SplitMix64 output function, a bijection whose outputs look independent.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
