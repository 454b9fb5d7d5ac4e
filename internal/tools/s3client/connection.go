package s3client

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/valyala/fasthttp"
)

// maxCopiedBodySize is the largest body that shares one write with the header.
const maxCopiedBodySize = 32 << 10

// Header is one request header.
type Header struct {
	Name, Value string
}

// Request is one S3 request.
type Request struct {
	Method string
	Bucket string
	Key    string // Not escaped; empty for a bucket operation.
	// Query is in canonical form: sorted, escaped, and with "=" after every name.
	Query string
	// Headers have lower-case names. Do sorts them.
	Headers []Header
	// Body is covered by the signature.
	Body []byte
	// Stream, if set, replaces Body with StreamSize bytes of unsigned payload.
	Stream     io.Reader
	StreamSize int64
}

// Response is one S3 response. Reusing it reuses its buffers.
type Response struct {
	Header fasthttp.ResponseHeader
	Body   []byte
	// Output, if set, receives the body of a 2xx response in place of Body.
	Output io.Writer
}

// GetErrorCode returns the Code element of an S3 error body, or "".
func (r *Response) GetErrorCode() string { return string(r.FindElement("Code")) }

// FindElement returns the text of the first XML element called name in the body, or nil.
func (r *Response) FindElement(name string) []byte {
	_, rest, _ := bytes.Cut(r.Body, []byte("<"+name+">"))
	text, _, _ := bytes.Cut(rest, []byte("<"))
	return text
}

// CheckStatus returns an error that names the status and S3 error code unless the status is 2xx.
func (r *Response) CheckStatus() error {
	if status := r.Header.StatusCode(); status/100 != 2 {
		return fmt.Errorf("status %d %s: %s", status, r.GetErrorCode(), r.FindElement("Message"))
	}
	return nil
}

type connection struct {
	net.Conn
	reader     *bufio.Reader
	signer     signer
	buffer     []byte
	lastUsedAt time.Time
}

func (c *connection) exchange(request *Request, response *Response, now, deadline time.Time) error {
	if err := c.SetDeadline(deadline); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	writeError := c.writeRequest(request, now)
	// A server may refuse a request and close the connection before it has read the body.
	if err := c.readResponse(request, response); err != nil {
		return err
	}
	if writeError != nil {
		response.Header.SetConnectionClose()
	}
	return nil
}

func (c *connection) writeRequest(request *Request, now time.Time) error {
	c.buffer = c.signer.appendSignedHeader(c.buffer[:0], request, now)
	body := request.Body
	if len(body) <= maxCopiedBodySize {
		c.buffer, body = append(c.buffer, body...), nil
	}
	_, err := c.Write(c.buffer)
	switch {
	case err != nil:
	case request.Stream != nil:
		_, err = io.CopyN(c.Conn, request.Stream, request.StreamSize)
	case body != nil:
		_, err = c.Write(body)
	}
	return err
}

func (c *connection) readResponse(request *Request, response *Response) error {
	response.Body = response.Body[:0]
	for isInterim := true; isInterim; isInterim = response.Header.StatusCode() == http.StatusContinue {
		if err := response.Header.Read(c.reader); err != nil {
			return err
		}
	}
	status, length := response.Header.StatusCode(), response.Header.ContentLength()
	if request.Method == http.MethodHead || status == http.StatusNoContent || status == http.StatusNotModified {
		return nil
	}
	output := response.Output
	if status/100 != 2 {
		output = nil
	}
	switch {
	case length >= 0 && output == nil:
		if length > cap(response.Body) { // Unlike slices.Grow, make clears a large buffer preemptibly.
			response.Body = make([]byte, length)
		}
		response.Body = response.Body[:length]
		_, err := io.ReadFull(c.reader, response.Body)
		return err
	case length >= 0:
		_, err := io.CopyN(output, c.reader, int64(length))
		return err
	case output != nil:
		return c.copyChunkedBody(output)
	}
	body := bytes.NewBuffer(response.Body)
	err := c.copyChunkedBody(body)
	response.Body = body.Bytes()
	return err
}

func (c *connection) copyChunkedBody(output io.Writer) error {
	if _, err := io.Copy(output, httputil.NewChunkedReader(c.reader)); err != nil {
		return err
	}
	_, err := c.reader.Discard(len("\r\n")) // The empty trailer section.
	return err
}
