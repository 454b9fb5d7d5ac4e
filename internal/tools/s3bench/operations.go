package s3bench

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/tools/workload"
)

const (
	// maxSignedBodySize is the largest body that the signature covers. Larger ones are streamed.
	maxSignedBodySize = 8 << 20
	prefixCount       = 256
	listPageSize      = 100
	rangeSize         = 4 << 10
)

var errWrongBody = errors.New("a GET returned a body that differs from the uploaded one")

type operation struct {
	name      string
	movesBody bool
	send      func(c *client, number int) error
}

var (
	putOperation       = operation{"put", true, (*client).putObject}
	copyOperation      = operation{"copy", true, (*client).copyObject}
	multipartOperation = operation{"multipart", true, (*client).uploadInOnePart}
	deleteOperation    = operation{"delete", false, (*client).deleteObject}
	laterOperations    = []operation{
		{"get", true, (*client).getObject},
		{"range", false, (*client).getRange},
		{"head", false, (*client).headObject},
		{"tagging", false, (*client).putTagging},
		{"get-tagging", false, (*client).getTagging},
		{"acl", false, (*client).putACL},
		{"list", false, (*client).listObjects},
		{"list-versions", false, (*client).listVersions},
		copyOperation,
		multipartOperation,
		deleteOperation,
	}
)

// ListOperations returns the names of the operations in the order in which they run.
func ListOperations() []string {
	names := []string{putOperation.name}
	for _, current := range laterOperations {
		names = append(names, current.name)
	}
	return names
}

// client sends one request at a time.
type client struct {
	connection       *s3client.Client
	bucket           string
	bodies           *workload.BodyPattern
	size             int64
	storedNumbers    []int // The objects whose upload succeeded.
	buffer           []byte
	response         s3client.Response
	hasReadWrongBody bool
}

func (c *client) send(request *s3client.Request) error {
	request.Bucket = c.bucket
	if err := c.connection.Do(request, &c.response); err != nil {
		return err
	}
	return c.response.CheckStatus()
}

func (c *client) formatKey(kind string, number int) string {
	return fmt.Sprintf("%s-%d/%02x/%d", kind, c.size, number%prefixCount, number)
}

// selectObject spreads consecutive request numbers over all stored objects, out of upload order.
func (c *client) selectObject(number int) int {
	const prime = 1_000_000_007
	return c.storedNumbers[number*prime%len(c.storedNumbers)]
}

func (c *client) selectKey(number int) string { return c.formatKey("objects", c.selectObject(number)) }

func (c *client) putObject(number int) error {
	return c.sendBody(s3client.Request{Method: http.MethodPut, Key: c.formatKey("objects", number)}, number)
}

// uploadInOnePart sends the three requests of a multipart upload.
func (c *client) uploadInOnePart(number int) error {
	key := c.formatKey("multipart", number)
	if err := c.send(&s3client.Request{Method: http.MethodPost, Key: key, Query: "uploads="}); err != nil {
		return err
	}
	query := "uploadId=" + s3client.EscapeQueryValue(string(c.response.FindElement("UploadId")))
	if err := c.sendBody(s3client.Request{Method: http.MethodPut, Key: key, Query: "partNumber=1&" + query}, number); err != nil {
		return err
	}
	c.buffer = fmt.Appendf(c.buffer[:0], "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", c.response.Header.Peek("ETag"))
	if err := c.send(&s3client.Request{Method: http.MethodPost, Key: key, Query: query, Body: c.buffer}); err != nil {
		return err
	}
	if code := c.response.GetErrorCode(); code != "" { // A completion can fail after its status has been sent.
		return fmt.Errorf("status 200 with error %s", code)
	}
	return nil
}

// sendBody sends request with the body of the object with the given number.
func (c *client) sendBody(request s3client.Request, number int) error {
	body := c.bodies.NewReader(history.Value(number), c.size)
	if c.size > maxSignedBodySize {
		request.Stream, request.StreamSize = body, c.size
		return c.send(&request)
	}
	c.buffer = slices.Grow(c.buffer[:0], int(c.size))[:c.size]
	if _, err := io.ReadFull(body, c.buffer); err != nil {
		return err
	}
	request.Body = c.buffer
	return c.send(&request)
}

func (c *client) getObject(number int) error {
	expected := c.bodies.NewReader(history.Value(c.selectObject(number)), c.size)
	comparer := bodyComparer{expected: expected}
	if c.size > maxSignedBodySize {
		c.response.Output = &comparer
		defer func() { c.response.Output = nil }()
	}
	if err := c.send(&s3client.Request{Method: http.MethodGet, Key: c.selectKey(number)}); err != nil {
		return err
	}
	if comparer.isDifferent || !expected.ConsumeEqual(c.response.Body) || !expected.IsAtEnd() {
		c.hasReadWrongBody = true
		return errWrongBody
	}
	return nil
}

// getRange reads the first rangeSize bytes.
func (c *client) getRange(number int) error {
	length := min(c.size, rangeSize)
	headers := []s3client.Header{{Name: "range", Value: fmt.Sprintf("bytes=0-%d", length-1)}}
	if err := c.send(&s3client.Request{Method: http.MethodGet, Key: c.selectKey(number), Headers: headers}); err != nil {
		return err
	}
	if expected := c.bodies.NewReader(history.Value(c.selectObject(number)), length); !expected.ConsumeEqual(c.response.Body) || !expected.IsAtEnd() {
		c.hasReadWrongBody = true
		return errWrongBody
	}
	return nil
}

type bodyComparer struct {
	expected    *workload.BodyReader
	isDifferent bool
}

func (b *bodyComparer) Write(data []byte) (int, error) {
	b.isDifferent = b.isDifferent || !b.expected.ConsumeEqual(data)
	return len(data), nil
}

func (c *client) headObject(number int) error {
	return c.send(&s3client.Request{Method: http.MethodHead, Key: c.selectKey(number)})
}

func (c *client) putTagging(number int) error {
	c.buffer = fmt.Appendf(c.buffer[:0], "<Tagging><TagSet><Tag><Key>request</Key><Value>%d</Value></Tag></TagSet></Tagging>", number)
	return c.send(&s3client.Request{Method: http.MethodPut, Key: c.selectKey(number), Query: "tagging=", Body: c.buffer})
}

func (c *client) getTagging(number int) error {
	return c.send(&s3client.Request{Method: http.MethodGet, Key: c.selectKey(number), Query: "tagging="})
}

func (c *client) putACL(number int) error {
	headers := []s3client.Header{{Name: "x-amz-acl", Value: "private"}}
	return c.send(&s3client.Request{Method: http.MethodPut, Key: c.selectKey(number), Query: "acl=", Headers: headers})
}

func (c *client) listObjects(number int) error {
	return c.listPage(number, "list-type=2&max-keys=%[1]d&prefix=%[2]s&start-after=%[3]s")
}

func (c *client) listVersions(number int) error {
	return c.listPage(number, "key-marker=%[3]s&max-keys=%[1]d&prefix=%[2]s&versions=")
}

// listPage reads one page that starts within the objects of this size. queryFormat takes the page size, the prefix and the preceding key.
func (c *client) listPage(number int, queryFormat string) error {
	prefix := fmt.Sprintf("objects-%d/", c.size)
	startAfter := fmt.Sprintf("%s%02x/", prefix, c.selectObject(number)%prefixCount)
	query := fmt.Sprintf(queryFormat, listPageSize, s3client.EscapeQueryValue(prefix), s3client.EscapeQueryValue(startAfter))
	if err := c.send(&s3client.Request{Method: http.MethodGet, Query: query}); err != nil {
		return err
	}
	if !bytes.HasPrefix(c.response.FindElement("Key"), []byte(startAfter)) {
		return fmt.Errorf("the page after %q starts with key %q", startAfter, c.response.FindElement("Key"))
	}
	return nil
}

func (c *client) copyObject(number int) error {
	headers := []s3client.Header{{Name: "x-amz-copy-source", Value: "/" + c.bucket + "/" + c.selectKey(number)}}
	return c.send(&s3client.Request{Method: http.MethodPut, Key: c.formatKey("copies", number), Headers: headers})
}

func (c *client) deleteObject(number int) error {
	return c.send(&s3client.Request{Method: http.MethodDelete, Key: c.formatKey("objects", number)})
}

// newCleanup returns the operation that deletes the keys of one kind.
func newCleanup(kind string) operation {
	return operation{send: func(c *client, number int) error {
		return c.send(&s3client.Request{Method: http.MethodDelete, Key: c.formatKey(kind, number)})
	}}
}
