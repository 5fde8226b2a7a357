package notification

import (
	"sort"
	"unicode/utf8"
)

const firstSurrogate, surrogateCount = 0xD800, 0x800

// encodeCharacter returns the character with that index among those that UTF-8 can encode.
func encodeCharacter(index int) string {
	if index >= firstSurrogate {
		index += surrogateCount
	}
	return string(rune(index))
}

// roundUpToUTF8 returns the first valid UTF-8 string at or after bound, which divides the keys at the same point. The
// boundary of a range and the end of a prefix can be invalid. It returns "" and false if no valid string follows.
func roundUpToUTF8(bound string) (rounded string, exists bool) {
	if utf8.ValidString(bound) {
		return bound, true
	}
	const characterCount = utf8.MaxRune + 1 - surrogateCount
	for length := len(bound) - 1; length >= 0; length-- {
		if prefix := bound[:length]; utf8.ValidString(prefix) {
			if index := sort.Search(characterCount, func(index int) bool { return encodeCharacter(index) > bound[length:] }); index < characterCount {
				return prefix + encodeCharacter(index), true
			}
		}
	}
	return "", false
}
