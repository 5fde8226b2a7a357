package policy

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// tokenKind is zero for a literal.
type tokenKind uint8

const (
	// tokenVariable matches the value of a key literally, and nothing if the request has no such value.
	tokenVariable tokenKind = iota + 1
	tokenAnyCharacter
	tokenAnyText
)

type token struct {
	kind     tokenKind
	variable Key
	literal  string
}

const (
	// maxMatchSteps limits one evaluation to about a millisecond. Matching is quadratic, and the holder of a session chooses both
	// patterns and texts. A pattern that starts with * takes about one step for each byte of its text.
	maxMatchSteps = 100_000
	// literalBytesPerStep is the length of a literal whose comparison costs one more step.
	literalBytesPerStep = 128
)

// pattern is a text with wildcards and variables.
type pattern []token

// parsePattern treats * and ? as literals unless hasWildcards.
func (p *parser) parsePattern(text string, hasWildcards bool) (parsed pattern, err error) {
	for text != "" {
		switch {
		case strings.HasPrefix(text, "${"):
			name, rest, isClosed := strings.Cut(text[2:], "}")
			if !isClosed {
				return nil, fmt.Errorf("the variable in %.64q has no closing brace", text)
			}
			variable, err := p.parseVariable(name)
			if err != nil {
				return nil, err
			}
			parsed, text, p.hasVariable = append(parsed, variable), rest, true
		case hasWildcards && text[0] == '*':
			parsed, text = append(parsed, token{kind: tokenAnyText}), strings.TrimLeft(text, "*")
		case hasWildcards && text[0] == '?':
			parsed, text = append(parsed, token{kind: tokenAnyCharacter}), text[1:]
		default:
			length := 1 + strings.IndexAny(text[1:]+"*", "*?$")
			parsed, text = append(parsed, token{literal: text[:length]}), text[length:]
		}
	}
	return parsed, nil
}

func (p *parser) parseVariable(name string) (token, error) {
	if name == "*" || name == "?" || name == "$" {
		return token{literal: name}, nil
	}
	key, err := p.parseKey(name)
	if err == nil && key != keySubject && key != keyPrincipalOwner {
		err = fmt.Errorf("%s is no variable; expected ${sub} or ${aws:PrincipalAccount}", name)
	}
	return token{kind: tokenVariable, variable: key}, err
}

// matches reports whether p matches text or, if isPrefix, some text that starts with it. The result has no meaning
// once request has exceeded maxMatchSteps.
func (p pattern) matches(text string, isPrefix bool, request *Request) bool {
	// A mismatch extends the last * by one character. Earlier ones need no retry, because the last one can absorb their text.
	index, retryIndex, retryText := 0, -1, ""
	for index < len(p) || text != "" {
		if isPrefix && text == "" {
			return true
		}
		if index < len(p) {
			if request.matchStepCount += 1 + len(p[index].literal)/literalBytesPerStep; request.matchStepCount > maxMatchSteps {
				return false
			}
			if p[index].kind == tokenAnyText {
				if index++; index == len(p) {
					return true
				}
				retryIndex, retryText = index, text
				continue
			}
			if rest, isMatch := p[index].consume(text, isPrefix, request); isMatch {
				index, text = index+1, rest
				continue
			}
		}
		if retryIndex < 0 || retryText == "" {
			return false
		}
		_, size := utf8.DecodeRuneInString(retryText)
		retryText = retryText[size:]
		index, text = retryIndex, retryText
	}
	return true
}

// coversPrefix reports whether p matches every text that starts with prefix.
func (p pattern) coversPrefix(prefix string, request *Request) bool {
	return len(p) > 0 && p[len(p)-1].kind == tokenAnyText && p.matches(prefix, false, request)
}

// consume returns text without the start that t matches.
func (t token) consume(text string, isPrefix bool, request *Request) (rest string, isMatch bool) {
	literal := t.literal
	switch t.kind {
	case tokenAnyCharacter:
		_, size := utf8.DecodeRuneInString(text)
		return text[size:], size > 0
	case tokenVariable:
		if literal, isMatch = request.getValue(t.variable); !isMatch {
			return "", false
		}
	default:
	}
	if isPrefix && strings.HasPrefix(literal, text) {
		return "", true
	}
	return strings.CutPrefix(text, literal)
}

func matchesAny(patterns []pattern, text string, isPrefix bool, request *Request) bool {
	for _, candidate := range patterns {
		if candidate.matches(text, isPrefix, request) {
			return true
		}
	}
	return false
}
