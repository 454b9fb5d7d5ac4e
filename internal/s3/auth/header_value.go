package auth

import (
	"net/http"
	"net/mail"
	"strings"
	"time"
)

// whitespaceRules holds each way in which SDKs normalize a header value for
// Signature Version 4. They differ on tabs and on Unicode spaces, such as the
// U+202F in the names of macOS screenshots. A signature may use any of them.
var whitespaceRules = [...]func(value string) string{
	// Java and JavaScript.
	func(value string) string {
		if !strings.Contains(value, "  ") && !strings.Contains(value, "\t") {
			return value
		}
		return collapseRuns(value, " \t")
	},
	// botocore and minio-go.
	func(value string) string { return strings.Join(strings.Fields(value), " ") },
	// The AWS SDK for Go, and so rclone.
	func(value string) string { return strings.TrimSpace(collapseRuns(value, " ")) },
}

// collapseRuns replaces each run of separators inside value with one space.
func collapseRuns(value, separators string) string {
	return strings.Join(strings.FieldsFunc(value, func(r rune) bool { return strings.ContainsRune(separators, r) }), " ")
}

// ParseDate parses an HTTP date. Like Amazon S3, it also accepts a numeric zone such as -0000.
func ParseDate(text string) (time.Time, error) {
	date, err := http.ParseTime(text)
	if err != nil {
		date, err = mail.ParseDate(text)
	}
	return date.UTC(), err
}
