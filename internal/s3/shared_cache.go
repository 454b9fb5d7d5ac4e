package s3

import (
	"net/http"
	"strconv"
	"strings"
	"time"
)

// limitSharedCaching keeps the response in a shared cache for at most limit. Cache-Control
// stays as it is, because clients copy it back into the object.
func (r *request) limitSharedCaching(limit time.Duration) {
	header := &r.http.Response.Header
	lifetime := findSharedLifetime(string(header.Peek("Cache-Control")), string(header.Peek("Expires")), r.server.options.Now())
	seconds, directive := strconv.FormatInt(int64(min(lifetime, limit)/time.Second), 10), "no-store"
	if seconds != "0" {
		directive = "max-age=" + seconds
	}
	r.addHeader("CDN-Cache-Control", directive)
	r.addHeader("Surrogate-Control", directive)
	r.addHeader("X-Accel-Expires", seconds)
}

// findSharedLifetime returns the lifetime that the headers state for a shared cache, or zero. See RFC 9111, section 4.2.1.
func findSharedLifetime(cacheControl, expires string, now time.Time) time.Duration {
	const maxSeconds = 1 << 31
	lifetimes := map[string]time.Duration{}
	for directive := range strings.SplitSeq(strings.ToLower(cacheControl), ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(directive), "="); name {
		case "private", "no-store", "no-cache":
			return 0
		case "s-maxage", "max-age":
			seconds, _ := strconv.ParseUint(strings.Trim(value, `"`), 10, 64) // An invalid value means stale.
			lifetime := time.Duration(min(seconds, maxSeconds)) * time.Second
			if previous, isRepeated := lifetimes[name]; !isRepeated || lifetime < previous {
				lifetimes[name] = lifetime
			}
		}
	}
	for _, name := range [...]string{"s-maxage", "max-age"} {
		if lifetime, found := lifetimes[name]; found {
			return lifetime
		}
	}
	if date, err := http.ParseTime(expires); err == nil {
		return max(0, date.Sub(now))
	}
	return 0
}
