package s3

import (
	"testing"
	"time"
)

func TestSharedLifetimeNeverExceedsWhatTheHeadersAllow(t *testing.T) {
	const inOneHour = "Sun, 10 Jan 2027 01:00:00 GMT"
	for _, test := range []struct {
		cacheControl, expires string
		expected              time.Duration
	}{
		{"", "", 0},
		{"public", "", 0},
		{"public, max-age=30", inOneHour, 30 * time.Second},
		{`Max-Age=600, S-MaxAge="5"`, "", 5 * time.Second},
		{"max-age=600, s-maxage=0", "", 0},
		{"max-age=5, max-age=600", "", 5 * time.Second},
		{"max-age=-1", inOneHour, 0},
		{"max-age=99999999999999999999999", "", 1 << 31 * time.Second},
		{"max-age=600, private", "", 0},
		{"no-cache", inOneHour, 0},
		{"no-store, s-maxage=600", "", 0},
		{"", inOneHour, time.Hour},
		{"", "Sat, 09 Jan 2027 01:00:00 GMT", 0},
		{"", "0", 0},
	} {
		if lifetime := findSharedLifetime(test.cacheControl, test.expires, time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)); lifetime != test.expected {
			t.Errorf("Cache-Control %q and Expires %q give %v, expected %v", test.cacheControl, test.expires, lifetime, test.expected)
		}
	}
}
