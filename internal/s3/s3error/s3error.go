// Package s3error defines the errors of the S3 protocol: a code that clients
// act on, its HTTP status, and a message for people.
package s3error

import (
	"errors"
	"fmt"
	"net/http"
)

// Code is an S3 error code.
type Code string

// The codes that the server sends.
const (
	ACLNotSupported                   Code = "AccessControlListNotSupported"
	AccessDenied                      Code = "AccessDenied"
	AccessForbidden                   Code = "AccessForbidden"
	AuthorizationHeaderMalformed      Code = "AuthorizationHeaderMalformed"
	AuthorizationQueryParametersError Code = "AuthorizationQueryParametersError"
	BadDigest                         Code = "BadDigest"
	BucketAlreadyExists               Code = "BucketAlreadyExists"
	BucketAlreadyOwnedByYou           Code = "BucketAlreadyOwnedByYou"
	BucketNotEmpty                    Code = "BucketNotEmpty"
	ContentSHA256Mismatch             Code = "XAmzContentSHA256Mismatch"
	EntityTooLarge                    Code = "EntityTooLarge"
	EntityTooSmall                    Code = "EntityTooSmall"
	ExpiredCursor                     Code = "ExpiredCursor"
	ExpiredToken                      Code = "ExpiredToken"
	InvalidCursor                     Code = "InvalidCursor"
	NoSuchChangeFeed                  Code = "NoSuchChangeFeed"
	IncompleteBody                    Code = "IncompleteBody"
	InsufficientStorage               Code = "InsufficientStorage"
	InternalError                     Code = "InternalError"
	InvalidAccessKeyID                Code = "InvalidAccessKeyId"
	InvalidArgument                   Code = "InvalidArgument"
	InvalidBucketACLWithOwnership     Code = "InvalidBucketAclWithObjectOwnership"
	InvalidBucketState                Code = "InvalidBucketState"
	InvalidBucketName                 Code = "InvalidBucketName"
	InvalidDigest                     Code = "InvalidDigest"
	InvalidPart                       Code = "InvalidPart"
	InvalidPartNumber                 Code = "InvalidPartNumber"
	InvalidPartOrder                  Code = "InvalidPartOrder"
	InvalidPolicyDocument             Code = "InvalidPolicyDocument"
	InvalidRange                      Code = "InvalidRange"
	InvalidRetentionPeriod            Code = "InvalidRetentionPeriod"
	InvalidRequest                    Code = "InvalidRequest"
	InvalidTag                        Code = "InvalidTag"
	InvalidToken                      Code = "InvalidToken"
	InvalidURI                        Code = "InvalidURI"
	KeyTooLong                        Code = "KeyTooLongError"
	MalformedACL                      Code = "MalformedACLError"
	MalformedPOSTRequest              Code = "MalformedPOSTRequest"
	MalformedPolicy                   Code = "MalformedPolicy"
	MalformedPolicyDocument           Code = "MalformedPolicyDocument"
	MalformedTrailer                  Code = "MalformedTrailerError"
	MalformedXML                      Code = "MalformedXML"
	MaxMessageLengthExceeded          Code = "MaxMessageLengthExceeded"
	MetadataTooLarge                  Code = "MetadataTooLarge"
	MethodNotAllowed                  Code = "MethodNotAllowed"
	MissingContentLength              Code = "MissingContentLength"
	NoSuchBucket                      Code = "NoSuchBucket"
	NoSuchBucketPolicy                Code = "NoSuchBucketPolicy"
	NoSuchCORSConfiguration           Code = "NoSuchCORSConfiguration"
	NoSuchEncryptionConfiguration     Code = "ServerSideEncryptionConfigurationNotFoundError"
	NoSuchKey                         Code = "NoSuchKey"
	NoSuchLifecycleConfiguration      Code = "NoSuchLifecycleConfiguration"
	NoSuchObjectLockConfiguration     Code = "NoSuchObjectLockConfiguration"
	NoSuchPublicAccessBlock           Code = "NoSuchPublicAccessBlockConfiguration"
	NoSuchTagSet                      Code = "NoSuchTagSet"
	NoSuchUpload                      Code = "NoSuchUpload"
	NoSuchVersion                     Code = "NoSuchVersion"
	NotImplemented                    Code = "NotImplemented"
	ObjectLockConfigurationNotFound   Code = "ObjectLockConfigurationNotFoundError"
	OperationAborted                  Code = "OperationAborted"
	OwnershipControlsNotFound         Code = "OwnershipControlsNotFoundError"
	PreconditionFailed                Code = "PreconditionFailed"
	QuotaExceeded                     Code = "QuotaExceeded"
	RequestHeaderSectionTooLarge      Code = "RequestHeaderSectionTooLarge"
	RequestTimeTooSkewed              Code = "RequestTimeTooSkewed"
	RequestTimeout                    Code = "RequestTimeout"
	ServiceUnavailable                Code = "ServiceUnavailable"
	SignatureDoesNotMatch             Code = "SignatureDoesNotMatch"
	SlowDown                          Code = "SlowDown"
	TooManyBuckets                    Code = "TooManyBuckets"
	ValidationError                   Code = "ValidationError"
)

// GetStatus returns the HTTP status that accompanies the code.
func (c Code) GetStatus() int {
	switch c {
	case AccessDenied, AccessForbidden, InvalidAccessKeyID, QuotaExceeded, RequestTimeTooSkewed, SignatureDoesNotMatch:
		return http.StatusForbidden
	case NoSuchBucket, NoSuchBucketPolicy, NoSuchCORSConfiguration, NoSuchKey, NoSuchUpload, NoSuchVersion, ObjectLockConfigurationNotFound,
		NoSuchChangeFeed, NoSuchEncryptionConfiguration, NoSuchLifecycleConfiguration, NoSuchObjectLockConfiguration, NoSuchPublicAccessBlock, NoSuchTagSet, OwnershipControlsNotFound:
		return http.StatusNotFound
	case MethodNotAllowed:
		return http.StatusMethodNotAllowed
	case BucketAlreadyExists, BucketAlreadyOwnedByYou, BucketNotEmpty, InvalidBucketState, OperationAborted:
		return http.StatusConflict
	case ExpiredCursor:
		return http.StatusGone
	case MissingContentLength:
		return http.StatusLengthRequired
	case PreconditionFailed:
		return http.StatusPreconditionFailed
	case InvalidPartNumber, InvalidRange:
		return http.StatusRequestedRangeNotSatisfiable
	case InternalError:
		return http.StatusInternalServerError
	case NotImplemented:
		return http.StatusNotImplemented
	case ServiceUnavailable, SlowDown:
		return http.StatusServiceUnavailable
	case InsufficientStorage:
		return http.StatusInsufficientStorage
	default:
		return http.StatusBadRequest
	}
}

// Error is an error that is sent to the client as it is. Message must not
// contain a secret key or a valid signature.
type Error struct {
	Code    Code
	Message string
	Details []Detail
}

// Detail is a further element of an error document. Clients read those that Amazon S3 sends, such as ActualObjectSize.
type Detail struct {
	Name, Text string
}

// AddDetail appends an element with value formatted as by fmt.Sprint, and returns e.
func (e *Error) AddDetail(name string, value any) *Error {
	e.Details = append(e.Details, Detail{name, fmt.Sprint(value)})
	return e
}

// New returns an Error with a message formatted as by fmt.Sprintf.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// GetCode returns the code of the Error in err's chain, or "" if there is none.
func GetCode(err error) Code {
	if protocolError, ok := errors.AsType[*Error](err); ok {
		return protocolError.Code
	}
	return ""
}
