package workload

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

// decodeReply fills operation from the response. A version that is missing or
// malformed stays zero, which the checker reports.
func (e *exchange) decodeReply(operation *history.Operation) {
	header := &e.response.Header
	operation.Status = uint16(header.StatusCode())
	operation.Outcome = e.classifyReply(operation.Kind)
	operation.VersionID = history.HashVersionText(header.Peek("X-Amz-Version-Id"))
	operation.IsPrimary = string(header.Peek("X-Epochstore-Role")) == "primary"
	operation.IsDrained = string(header.Peek("X-Epochstore-Undrained")) == "false"
	switch string(header.Peek("X-Epochstore-Pulled")) {
	case "true":
		operation.Pull = history.PullMerged
	case "incomplete":
		operation.Pull = history.PullIncomplete
	}
	if cluster, err := topology.ParseCluster(string(header.Peek("X-Epochstore-Cluster"))); err == nil {
		operation.Cluster = cluster
	}
	if epoch, err := strconv.ParseUint(string(header.Peek("X-Epochstore-Epoch")), 10, 32); err == nil {
		operation.Epoch = object.Epoch(epoch)
	}
	switch {
	case operation.Outcome != history.Succeeded:
	case operation.Kind == history.BatchDelete:
		operation.SetWriteVersion(parseVersion(string(e.response.FindElement("EpochstoreVersion"))))
	case operation.Kind.IsWrite():
		operation.SetWriteVersion(parseVersion(string(header.Peek("X-Epochstore-Version"))))
		if operation.Kind.IsEdit() {
			operation.SetEditedVersions(e.parseVersions())
		}
	default:
		operation.Versions = e.parseVersions()
		e.decodeValues(operation)
	}
}

func (e *exchange) parseVersions() (versions history.Versions) {
	var text string
	rest := string(e.response.Header.Peek("X-Epochstore-Versions"))
	for index := range versions {
		text, rest, _ = strings.Cut(rest, ",")
		versions[index] = parseVersion(text)
	}
	return versions
}

func (e *exchange) classifyReply(kind history.Kind) history.Outcome {
	status := e.response.Header.StatusCode()
	switch {
	case isBlockedByDrain(&e.response):
		return history.Unexpected
	case status/100 == 2 && kind == history.BatchDelete && e.response.GetErrorCode() != "":
		return history.Unknown
	case status/100 == 2, status == http.StatusNotModified && kind == history.Head && e.driver.options.RevalidatesDates:
		return history.Succeeded
	case status == http.StatusServiceUnavailable, status == http.StatusInsufficientStorage:
		return history.Refused
	case status == http.StatusPreconditionFailed && kind.IsBound():
		return history.Refused
	case status == http.StatusInternalServerError:
		return history.Unknown
	case status != http.StatusNotFound:
		return history.Unexpected
	}
	switch code := e.response.GetErrorCode(); {
	case kind == history.MultipartPut && code == "NoSuchUpload", kind == history.Copy && code == "NoSuchKey":
		return history.Refused // A failover separated the steps.
	case kind == history.Head, code == "NoSuchKey":
		return history.NotFound
	}
	return history.Unexpected
}

func (e *exchange) decodeValues(operation *history.Operation) {
	observe := func(index int, value history.Value) {
		operation.Observed |= 1 << index
		operation.Values[index] = value
	}
	switch operation.Kind {
	case history.Get:
		observe(history.ContentIndex, e.driver.bodies.identifyBody(e.response.Body, e.driver.options.GetBodySize))
		if e.response.Header.Peek("X-Amz-Tagging-Count") == nil {
			observe(history.TagsIndex, 0)
		}
		fallthrough
	case history.Head:
		if date, err := fasthttp.ParseHTTPDate(e.response.Header.Peek("Last-Modified")); err == nil {
			operation.LastModified = uint32(date.Unix())
		}
		if operation.Status == http.StatusNotModified {
			operation.ValidatedDate = e.sentDate
		}
		observe(history.HeadersIndex, parseValue(e.response.Header.Peek(writeHeader)))
	case history.GetTags:
		observe(history.TagsIndex, 0)
		if text := e.response.FindElement("Value"); text != nil {
			observe(history.TagsIndex, parseValue(text))
		}
	default:
		observe(history.ACLIndex, identifyACL(e.response.Body))
	}
}

// identifyACL returns the index in cannedACLs of the ACL that document describes.
func identifyACL(document []byte) history.Value {
	isPublic := bytes.Contains(document, []byte("/AllUsers<"))
	isAuthenticated := bytes.Contains(document, []byte("/AuthenticatedUsers<"))
	switch {
	case isPublic && isAuthenticated:
		return history.CorruptValue
	case isPublic:
		return 1
	case isAuthenticated:
		return 2
	}
	return 0
}

func parseVersion(text string) history.Version {
	version, err := object.ParseVersion(text)
	if err != nil {
		return 0
	}
	return history.PackVersion(version)
}

func parseValue(text []byte) history.Value {
	value, err := strconv.ParseUint(string(text), 10, 32)
	if err != nil {
		return history.CorruptValue
	}
	return history.Value(value)
}
