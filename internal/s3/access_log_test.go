package s3

import (
	"io"
	"log/slog"
	"testing"
	"time"
)

func BenchmarkLogAccess(b *testing.B) {
	r, err := routeRequest(formatHead("PUT /photos/user/1234567/2024/IMG_0001.jpg", "host", "X-Forwarded-For: 192.0.2.1"))
	if err != nil {
		b.Fatal(err)
	}
	r.server.options.Now, r.server.accessLog = time.Now, slog.NewJSONHandler(io.Discard, nil)
	var counters operationCounters
	b.ReportAllocs()
	for b.Loop() {
		r.server.recordSentBytes(&counters, new(r.makeAccessLine(time.Millisecond)), 0)
	}
}
