package auth

import (
	"net/http"
	"net/mail"
	"time"
)

// ParseDate parses an HTTP date. Like Amazon S3, it also accepts a numeric zone such as -0000.
func ParseDate(text string) (time.Time, error) {
	date, err := http.ParseTime(text)
	if err != nil {
		date, err = mail.ParseDate(text)
	}
	return date.UTC(), err
}
