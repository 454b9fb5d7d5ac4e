package s3

import (
	"log/slog"
	"time"
)

// makeAccessLine returns the request's line of the access log, without sent_bytes. It omits
// the query and the headers, which hold signatures.
func (r *request) makeAccessLine(latency time.Duration) slog.Record {
	record := slog.NewRecord(r.server.options.Now().UTC(), slog.LevelInfo, "request", 0)
	record.AddAttrs(
		slog.String("request_id", string(r.appendID(r.scratch[:0]))),
		slog.String("remote_address", r.http.RemoteAddr().String()),
		slog.String("forwarded_for", r.Headers.Get(forwardedForHeader)),
		slog.String("user", string(r.identity.User)),
		slog.String("operation", r.operation.name),
		slog.String("bucket", r.bucketName),
		slog.String("key", r.key),
		slog.Int("status", r.http.Response.StatusCode()),
		slog.String("error", string(r.errorCode)),
		slog.Int64("received_bytes", r.body.size),
		slog.Int64("latency_microseconds", latency.Microseconds()),
	)
	return record
}
