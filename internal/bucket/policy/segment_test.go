package policy

import (
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestLongSegmentsAgreeWithRegularExpressions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.StringMatching(`[aé€]{100,150}`).Draw(t, "key")
		characters := []rune(key)[rapid.IntRange(0, 30).Draw(t, "start"):]
		for range rapid.IntRange(1, 20).Draw(t, "replacement count") {
			characters[rapid.IntRange(0, len(characters)-1).Draw(t, "index")] = rapid.SampledFrom([]rune("??????????*a")).Draw(t, "replacement")
		}
		text := "*" + string(characters) + "*"
		expression := regexp.MustCompile("^" + strings.NewReplacer("*", ".*", "?", ".").Replace(text) + "$")
		if actual := pattern(wildcardEncoder.Replace(text)).matchesText(key); actual != expression.MatchString(key) {
			t.Fatalf("%q.matchesText(%q) = %t", text, key, actual)
		}
	})
}

// BenchmarkNearMatch uses patterns that fail only at their last character, at every offset of the longest key.
func BenchmarkNearMatch(b *testing.B) {
	key := strings.Repeat("a", 1024)
	for name, text := range map[string]string{
		"suffix": "*" + key[:512] + "b", "literal": "*" + key[:512] + "b*", "wildcards": "*" + strings.Repeat("a?", 256) + "b*",
	} {
		b.Run(name, func(b *testing.B) {
			parsed := pattern(wildcardEncoder.Replace(text))
			for b.Loop() {
				if parsed.matchesText(key) {
					b.Fatal("the pattern matches")
				}
			}
		})
	}
}
