package policy

import (
	"strings"
	"unicode/utf8"
)

// segment is a part of a pattern that has no anyTextToken.
type segment string

// cutPrefix returns what follows a match at the start of text.
func (s segment) cutPrefix(text string) (rest string, isMatch bool) {
	for index := range len(s) {
		switch {
		case text != "" && s[index] == anyCharacterToken[0]:
			text = text[getCharacterSize(text):]
		case text != "" && s[index] == text[0]:
			text = text[1:]
		default:
			return "", false
		}
	}
	return text, true
}

func (s segment) matchesSuffix(text string) bool {
	for index := len(s) - 1; index >= 0; index-- {
		size := 1
		if s[index] == anyCharacterToken[0] && text != "" {
			_, size = utf8.DecodeLastRuneInString(text)
		} else if text == "" || s[index] != text[len(text)-1] {
			return false
		}
		text = text[:len(text)-size]
	}
	return true
}

// cutThroughMatch returns what follows the leftmost match in text.
func (s segment) cutThroughMatch(text string) (rest string, isMatch bool) {
	if len(s) > len(text) || !strings.Contains(string(s), anyCharacterToken) {
		_, rest, isMatch = strings.Cut(text, string(s))
		return rest, isMatch
	}
	return s.searchWithShiftAnd(text)
}

// automatonWord has one bit for each of wordLength bytes of a segment.
type automatonWord struct {
	literals  [256]uint64 // By byte value.
	wildcards uint64
	matched   uint64 // The prefixes of the segment that end at the current offset.
}

const wordLength = 64

// searchWithShiftAnd is cutThroughMatch by the shift-and algorithm, which advances wordLength partial matches in one step.
func (s segment) searchWithShiftAnd(text string) (rest string, isMatch bool) {
	words := make([]automatonWord, (len(s)+wordLength-1)/wordLength)
	for index := range len(s) {
		if word, bit := &words[index/wordLength], uint64(1)<<(index%wordLength); s[index] == anyCharacterToken[0] {
			word.wildcards |= bit
		} else {
			word.literals[s[index]] |= bit
		}
	}
	lastWord, lastBit := &words[len(words)-1], uint64(1)<<((len(s)-1)%wordLength)
	for text != "" {
		size := getCharacterSize(text)
		for offset := range size {
			carry := uint64(1)
			for index := range words {
				word := &words[index]
				advanced := word.matched<<1 | carry
				atWildcard := advanced
				if offset > 0 { // A wildcard consumes the rest of its character.
					atWildcard = word.matched
				}
				word.matched, carry = advanced&word.literals[text[offset]]|atWildcard&word.wildcards, word.matched>>(wordLength-1)
			}
		}
		if text = text[size:]; lastWord.matched&lastBit != 0 {
			return text, true
		}
	}
	return "", false
}
