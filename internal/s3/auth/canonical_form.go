package auth

import (
	"strings"

	"github.com/epochstore/epochstore/internal/object"
)

// canonicalForm is one way in which SDKs build the canonical request of Signature Version 4. They differ on tabs and on
// Unicode spaces in a header value, such as the U+202F in the names of macOS screenshots, and on the order of a repeated parameter.
type canonicalForm struct {
	normalizeValue    func(value string) string
	compareParameters func(x, y object.Pair) int
}

// canonicalForms holds the forms that a signature may use.
var canonicalForms = [...]canonicalForm{
	{collapseSpacesAndTabs, comparePairs}, // Java and JavaScript.
	{collapseUnicodeSpaces, comparePairs}, // botocore.
	{collapseSpaces, comparePairs},        // The AWS SDK for Go, and so rclone.
	{collapseUnicodeSpaces, compareNames}, // minio-go.
}

func collapseSpacesAndTabs(value string) string {
	if !strings.Contains(value, "  ") && !strings.Contains(value, "\t") {
		return value
	}
	return collapseRuns(value, " \t")
}

func collapseUnicodeSpaces(value string) string { return strings.Join(strings.Fields(value), " ") }

func collapseSpaces(value string) string { return strings.TrimSpace(collapseRuns(value, " ")) }

// collapseRuns replaces each run of separators inside value with one space.
func collapseRuns(value, separators string) string {
	return strings.Join(strings.FieldsFunc(value, func(r rune) bool { return strings.ContainsRune(separators, r) }), " ")
}
