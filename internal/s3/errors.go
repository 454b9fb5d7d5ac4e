package s3

import (
	"context"
	"errors"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/feed/feedrpc"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// maxErrorMessageSize bounds a message that quotes the client's input.
const maxErrorMessageSize = 4 << 10

// errorCodes maps internal errors to S3's. The first match wins, so an unknown
// outcome (500) is never reported as a refusal (503), which promises no effect.
var errorCodes = []struct {
	err  error
	code s3error.Code
}{
	{gateway.ErrOutcomeUnknown, s3error.InternalError},
	{control.ErrOutcomeUnknown, s3error.InternalError},

	{feedrpc.ErrInvalidRequest, s3error.InvalidArgument},
	{feed.ErrNoFeed, s3error.NoSuchChangeFeed},
	{feed.ErrInvalidCursor, s3error.InvalidCursor},
	{feed.ErrExpiredCursor, s3error.ExpiredCursor},

	{gateway.ErrNoSuchVersion, s3error.NoSuchVersion},
	{gateway.ErrNoSuchKey, s3error.NoSuchKey},
	{gateway.ErrNoSuchBucket, s3error.NoSuchBucket},
	{gateway.ErrKeyRevoked, s3error.InvalidAccessKeyID},
	{gateway.ErrUserSuspended, s3error.AccessDenied},
	{gateway.ErrNoSuchUpload, s3error.NoSuchUpload},
	{gateway.ErrBucketNotEmpty, s3error.BucketNotEmpty},
	{gateway.ErrPreconditionFailed, s3error.PreconditionFailed},
	{gateway.ErrInvalidPart, s3error.InvalidPart},
	{gateway.ErrInvalidPartOrder, s3error.InvalidPartOrder},
	{gateway.ErrPartTooSmall, s3error.EntityTooSmall},
	{gateway.ErrBodyTooLarge, s3error.EntityTooLarge},
	{gateway.ErrIncompleteBody, s3error.IncompleteBody},
	{gateway.ErrCustomerKeyMissing, s3error.InvalidRequest},
	{gateway.ErrLocked, s3error.AccessDenied},
	{gateway.ErrPurgeOfLockedBucket, s3error.InvalidBucketState},
	{gateway.ErrRecordChanged, s3error.SlowDown},
	{gateway.ErrKeyUnsettled, s3error.SlowDown},
	{gateway.ErrOverloaded, s3error.SlowDown},
	{gateway.ErrDiskFull, s3error.InsufficientStorage},
	{gateway.ErrBucketChanged, s3error.ServiceUnavailable},
	{gateway.ErrNotPrimary, s3error.ServiceUnavailable},
	{gateway.ErrUndrained, s3error.ServiceUnavailable},
	{gateway.ErrUnavailable, s3error.ServiceUnavailable},

	{control.ErrKeyRevoked, s3error.InvalidAccessKeyID},
	{control.ErrUserSuspended, s3error.AccessDenied},
	{control.ErrBucketCreationDenied, s3error.AccessDenied},
	{control.ErrNoSuchBucket, s3error.NoSuchBucket},
	{control.ErrBucketExists, s3error.BucketAlreadyExists},
	{control.ErrBucketOwned, s3error.BucketAlreadyOwnedByYou},
	{control.ErrTooManyBuckets, s3error.TooManyBuckets},
	{control.ErrBucketState, s3error.InvalidBucketState},
	{control.ErrConflict, s3error.OperationAborted},
	{control.ErrInvalid, s3error.InvalidArgument},
	{control.ErrNoSuchUser, s3error.InvalidArgument},
	{control.ErrNotPrimary, s3error.ServiceUnavailable},
	{control.ErrUndrained, s3error.ServiceUnavailable},
	{control.ErrUnavailable, s3error.ServiceUnavailable},
}

var errAccessDenied = s3error.New(s3error.AccessDenied, "Access Denied.")

// convertError returns the S3 error for err.
func (r *request) convertError(err error) *s3error.Error {
	if protocolError, ok := errors.AsType[*s3error.Error](err); ok {
		return protocolError
	}
	for _, entry := range errorCodes {
		if errors.Is(err, entry.err) {
			return &s3error.Error{Code: entry.code, Message: r.describeError(err)}
		}
	}
	if !errors.Is(err, context.Canceled) {
		r.server.options.Logger.Error("S3 request failed", "request_id", string(r.appendID(nil)),
			"operation", r.operation.name, "bucket", r.bucketName, "key", r.key, "error", err)
	}
	return s3error.New(s3error.InternalError, "The request failed. The log of node %s has the cause.", r.server.options.Node)
}

func (r *request) describeError(err error) string {
	message := err.Error()
	message = strings.ToUpper(message[:1]) + message[1:] + "."
	switch {
	case errors.Is(err, gateway.ErrNotPrimary):
		message += " The last known primary is cluster " + r.server.control.GetRole().Primary.String() + "."
	case errors.Is(err, gateway.ErrNoSuchUpload):
		message += " It was completed, aborted or expired, or was started before a failover. Start a new upload."
	}
	return message
}

func (r *request) sendError(err error) {
	protocolError := r.convertError(r.describeDeleteMarker(err))
	if r.isFailoverRefusal(err) {
		protocolError = &s3error.Error{Code: s3error.SlowDown, Message: protocolError.Message}
	}
	r.errorCode = protocolError.Code
	status := protocolError.Code.GetStatus()
	r.http.SetStatusCode(status)
	if status == fasthttp.StatusServiceUnavailable {
		r.addHeader("Retry-After", "1")
		r.addHeader("x-amz-retry-after", "1000") // The AWS SDKs read only this one, in milliseconds.
	}
	if r.operation == &stsOperation {
		r.xml.Reset("ErrorResponse", stsNamespace)
		r.xml.OpenElement("Error")
	} else {
		r.xml.Reset("Error")
	}
	r.xml.AddString("Code", string(protocolError.Code))
	message := protocolError.Message
	if len(message) > maxErrorMessageSize {
		message = message[:maxErrorMessageSize] + "..."
	}
	r.xml.AddString("Message", strings.ToValidUTF8(message, "\uFFFD"))
	for _, detail := range slices.Concat(r.describeResource(protocolError.Code), protocolError.Details) {
		if len(detail.Text) <= maxErrorMessageSize && isPrintable(detail.Text) {
			r.xml.AddOptional(detail.Name, detail.Text)
		}
	}
	r.xml.AddOptional("Resource", string(auth.AppendEscaped(nil, r.Path, true)))
	r.xml.AddString("RequestId", string(r.appendID(r.scratch[:0])))
	r.xml.AddString("HostId", r.server.options.Node.String())
	_ = r.sendXML()
}

// describeResource returns the elements that name the resource of an error. A copy's error may concern its source instead.
func (r *request) describeResource(code s3error.Code) []s3error.Detail {
	if r.operation.isCopy() {
		return nil
	}
	details := []s3error.Detail{{Name: "BucketName", Text: r.bucketName}, {Name: "Key", Text: r.key}}
	switch code {
	case s3error.NoSuchUpload, s3error.InvalidPart, s3error.InvalidPartOrder:
		return append(details, s3error.Detail{Name: "UploadId", Text: r.Query.Get("uploadId")})
	case s3error.NoSuchVersion:
		return append(details, s3error.Detail{Name: "VersionId", Text: r.Query.Get("versionId")})
	default:
		return details
	}
}

// isPrintable reports whether an XML 1.0 parser accepts text.
func isPrintable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(c rune) bool { return unicode.IsControl(c) || c == 0xFFFE || c == 0xFFFF })
}

func newNotImplementedError(format string, arguments ...any) error {
	return s3error.New(s3error.NotImplemented, format+" is not implemented.", arguments...)
}

func newMalformedXMLError(format string, arguments ...any) error {
	return s3error.New(s3error.MalformedXML, "The XML document is invalid: "+format+".", arguments...)
}
