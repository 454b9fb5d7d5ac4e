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
)

var errWrongBody = errors.New("a GET returned a body that differs from the uploaded one")

type operation struct {
	name      string
	movesBody bool
	send      func(c *client, number int) error
}

var (
	putOperation    = operation{"put", true, (*client).putObject}
	copyOperation   = operation{"copy", true, (*client).copyObject}
	deleteOperation = operation{"delete", false, (*client).deleteObject}
	laterOperations = []operation{
		{"get", true, (*client).getObject},
		{"head", false, (*client).headObject},
		{"tagging", false, (*client).putTagging},
		{"acl", false, (*client).putACL},
		{"list", false, (*client).listObjects},
		copyOperation,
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
	request := s3client.Request{Method: http.MethodPut, Key: c.formatKey("objects", number)}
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

func (c *client) putACL(number int) error {
	headers := []s3client.Header{{Name: "x-amz-acl", Value: "private"}}
	return c.send(&s3client.Request{Method: http.MethodPut, Key: c.selectKey(number), Query: "acl=", Headers: headers})
}

// listObjects reads one page that starts within the objects of this size.
func (c *client) listObjects(number int) error {
	prefix := fmt.Sprintf("objects-%d/", c.size)
	startAfter := fmt.Sprintf("%s%02x/", prefix, c.selectObject(number)%prefixCount)
	query := fmt.Sprintf("list-type=2&max-keys=%d&prefix=%s&start-after=%s", listPageSize, s3client.EscapeQueryValue(prefix), s3client.EscapeQueryValue(startAfter))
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

func (c *client) deleteCopy(number int) error {
	return c.send(&s3client.Request{Method: http.MethodDelete, Key: c.formatKey("copies", number)})
}
