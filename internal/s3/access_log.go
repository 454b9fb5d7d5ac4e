package s3

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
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
		slog.String("access_key", r.identity.AccessKeyID),
		slog.String("operation", r.operation.name),
		slog.String("bucket", r.bucketName),
		slog.String("key", r.key),
		slog.Int("status", r.http.Response.StatusCode()),
		slog.String("error", string(r.errorCode)),
		slog.Int64("received_bytes", r.body.size),
		slog.Int64("latency_microseconds", latency.Microseconds()),
	)
	if versionID := cmp.Or(string(r.http.Response.Header.Peek(versionIDHeader)), r.Query.Get("versionId")); versionID != "" {
		record.AddAttrs(slog.String("version_id", versionID))
	}
	if session := r.identity.Session; session != nil {
		record.AddAttrs(slog.String("session", session.Name))
	}
	if r.operation.isCopy() {
		if source, err := parseCopySource(r.Headers); err == nil {
			versionID := cmp.Or(string(r.http.Response.Header.Peek("x-amz-copy-source-version-id")), source.versionID)
			record.AddAttrs(slog.Any("copy_source", loggedObject{Bucket: source.bucketName, Key: source.key, VersionID: versionID}))
		}
	}
	if r.loggedDeletions != nil {
		record.AddAttrs(slog.Any("objects", r.loggedDeletions))
	}
	return record
}

// loggedObject is the source of a copy, or one object of DeleteObjects.
type loggedObject struct {
	Bucket    string       `json:"bucket,omitempty"`
	Key       string       `json:"key"`
	VersionID string       `json:"version_id,omitempty"`
	Error     s3error.Code `json:"error,omitempty"`
}

// recordDeletions keeps the result of each <Object> element for the access log. Some may have taken effect even if the request fails.
func (r *request) recordDeletions(elements []s3xml.Element, results []gateway.DeletionResult) {
	if r.server.accessLog == nil {
		return
	}
	for index, result := range results {
		logged := loggedObject{Key: elements[index].GetText("Key"), VersionID: elements[index].GetText("VersionId")}
		if result.Err != nil {
			logged.Error = r.convertError(result.Err).Code
		}
		r.loggedDeletions = append(r.loggedDeletions, logged)
	}
}
