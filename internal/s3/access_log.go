package s3

import (
	"log/slog"
	"time"
)

// logAccess adds the request to the access log. It omits the query and the
// headers, which hold signatures.
func (r *request) logAccess(latency time.Duration) {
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
		slog.Int64("sent_bytes", r.getResponseSize()),
		slog.Int64("latency_microseconds", latency.Microseconds()),
	)
	_ = r.server.accessLog.Handle(r.server.ctx, record) // An accesslog.Writer never fails.
}
