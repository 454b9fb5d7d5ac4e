package policy

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// pattern is text whose wildcards and variables are encoded as bytes that UTF-8 never uses.
type pattern string

const (
	anyTextToken      = "\xff"
	anyCharacterToken = "\xfe"
	userNameToken     = "\xfd"
	userIDToken       = "\xfc"
)

var (
	wildcardEncoder   = strings.NewReplacer("*", anyTextToken, "?", anyCharacterToken)
	variableEncodings = map[string]string{"aws:username": userNameToken, "aws:userid": userIDToken, "*": "*", "?": "?", "$": "$"}
)

// patternSyntax selects what parsePattern interprets.
type patternSyntax struct{ hasWildcards, hasVariables bool }

func parsePattern(text string, syntax patternSyntax) (pattern, error) {
	var encoded strings.Builder
	for {
		literal, rest, hasVariable := text, "", false
		if syntax.hasVariables {
			literal, rest, hasVariable = strings.Cut(text, "${")
		}
		if syntax.hasWildcards {
			literal = wildcardEncoder.Replace(literal)
		}
		encoded.WriteString(literal)
		if !hasVariable {
			return pattern(encoded.String()), nil
		}
		name, rest, isClosed := strings.Cut(rest, "}")
		encoding, isKnown := variableEncodings[strings.ToLower(name)]
		if !isClosed || !isKnown {
			return "", fmt.Errorf("variable %q is not supported or lacks its closing brace", name)
		}
		encoded.WriteString(encoding)
		text = rest
	}
}

func (p pattern) isLiteral() bool { return utf8.ValidString(string(p)) }

// expandVariables substitutes the user of request. A pattern with the name of an anonymous user is undefined, and matches nothing.
func (p pattern) expandVariables(request *Request) (expanded pattern, isDefined bool) {
	if request.UserName == "" && strings.Contains(string(p), userNameToken) {
		return "", false
	}
	return pattern(strings.ReplaceAll(strings.ReplaceAll(string(p), userNameToken, request.UserName), userIDToken, request.getUserID())), true
}

// matchesText makes one pass over text. Each segment between two anyTextTokens takes its leftmost match.
func (p pattern) matchesText(text string) bool {
	first, rest, hasAnyText := strings.Cut(string(p), anyTextToken)
	text, isMatch := segment(first).cutPrefix(text)
	if !isMatch || !hasAnyText {
		return isMatch && text == ""
	}
	for isMatch {
		var next string
		if next, rest, hasAnyText = strings.Cut(rest, anyTextToken); !hasAnyText {
			return segment(next).matchesSuffix(text)
		}
		text, isMatch = segment(next).cutThroughMatch(text)
	}
	return false
}

// coversPrefix reports whether p is certain to match every text that starts with prefix.
func (p pattern) coversPrefix(prefix string) bool {
	return strings.HasSuffix(string(p), anyTextToken) && p.matchesText(prefix)
}

// overlapsPrefix reports whether p matches any text that starts with prefix.
func (p pattern) overlapsPrefix(prefix string) bool {
	for ; p != "" && prefix != ""; p = p[1:] {
		switch p[0] {
		case anyTextToken[0]:
			return true
		case anyCharacterToken[0]:
			prefix = prefix[getCharacterSize(prefix):]
		case prefix[0]:
			prefix = prefix[1:]
		default:
			return false
		}
	}
	return prefix == ""
}

func getCharacterSize(text string) int {
	_, size := utf8.DecodeRuneInString(text)
	return size
}
