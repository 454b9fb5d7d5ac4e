package auth

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/s3/s3error"
)

const (
	maxChunkLineLength = 512
	maxTrailerLines    = 16
	emptySHA256        = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// chunkReader decodes the aws-chunked content encoding:
//
//	SIZE[;chunk-signature=HMAC] CRLF DATA CRLF ... 0[;chunk-signature=HMAC] CRLF [NAME:VALUE CRLF ...] CRLF
//
// It buffers no chunk, so a chunk's data is returned before its signature is checked.
type chunkReader struct {
	source     *bufio.Reader
	hasTrailer bool
	trailers   Fields
	remaining  int64 // Unread bytes of the current chunk.
	isStarted  bool
	err        error

	// The rest is used only for signed chunks.
	signer            *Identity
	hash              hash.Hash
	previousSignature string
	signature         string // Of the current chunk.
	message           []byte
}

// newChunkReader returns a reader of chunks signed by signer, or of unsigned
// chunks if signer is nil.
func newChunkReader(source io.Reader, signer *Identity, hasTrailer bool) *chunkReader {
	reader := &chunkReader{source: bufio.NewReaderSize(source, maxChunkLineLength), signer: signer, hasTrailer: hasTrailer}
	if signer != nil {
		reader.hash, reader.previousSignature = sha256.New(), signer.signature
	}
	return reader
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	if r.err == nil && r.remaining == 0 {
		r.err = r.startChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(buffer[:min(int64(len(buffer)), r.remaining)])
	r.remaining -= int64(count)
	if r.signer != nil {
		r.hash.Write(buffer[:count])
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	r.err = err
	return count, err
}

// startChunk finishes the current chunk and reads the header of the next. It
// returns io.EOF once the final chunk and the trailers are verified.
func (r *chunkReader) startChunk() error {
	if r.isStarted {
		line, err := r.readLine()
		if err != nil {
			return err
		}
		if line != "" {
			return s3error.New(s3error.IncompleteBody, "An aws-chunked chunk is longer than its declared size.")
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	r.isStarted = true
	line, err := r.readLine()
	if err != nil {
		return err
	}
	sizeText, signature, _ := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return s3error.New(s3error.IncompleteBody, "The aws-chunked chunk size %q is not hexadecimal.", sizeText)
	}
	r.remaining, r.signature = int64(size), signature
	if size > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	if err := r.readTrailers(); err != nil {
		return err
	}
	return io.EOF
}

func (r *chunkReader) verifyChunk() error {
	return r.verifySignature(algorithmV4+"-PAYLOAD", r.signature, emptySHA256+"\n")
}

// verifySignature checks the next signature of the chain against the data
// hashed since the last.
func (r *chunkReader) verifySignature(algorithm, signature, infix string) error {
	if r.signer == nil {
		return nil
	}
	r.message = r.signer.key.appendPrefix(r.message[:0], algorithm, r.signer.timestamp)
	r.message = append(appendLines(r.message, r.previousSignature), infix...)
	r.message = hex.AppendEncode(r.message, r.hash.Sum(nil))
	if !r.signer.key.verifySignature(r.message, signature) {
		return newSignatureError()
	}
	r.previousSignature = signature
	r.hash.Reset()
	return nil
}

// readTrailers reads to the end of the body. It skips empty lines, because
// clients disagree on the line ends between trailers.
func (r *chunkReader) readTrailers() error {
	signature := ""
	for range maxTrailerLines {
		if _, err := r.source.Peek(1); err == io.EOF {
			if !r.hasTrailer {
				return nil
			}
			return r.verifySignature(algorithmV4+"-TRAILER", signature, "")
		} else if err != nil {
			return err
		}
		line, err := r.readLine()
		if err != nil {
			return err
		}
		name, value, isHeader := strings.Cut(line, ":")
		name, value = strings.ToLower(name), strings.TrimSpace(value)
		switch {
		case line == "":
		case !isHeader || !r.hasTrailer:
			return s3error.New(s3error.MalformedTrailer, "The aws-chunked body has unexpected data after its final chunk.")
		case name == "x-amz-trailer-signature":
			signature = value
		default:
			r.trailers = r.trailers.Add(name, value)
			if r.signer != nil {
				r.hash.Write([]byte(name + ":" + value + "\n"))
			}
		}
	}
	return s3error.New(s3error.MalformedTrailer, "The aws-chunked trailer has more than %d lines.", maxTrailerLines-1)
}

func (r *chunkReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return "", s3error.New(s3error.IncompleteBody, "A line of the aws-chunked framing exceeds %d bytes.", maxChunkLineLength)
	case errors.Is(err, io.EOF):
		return "", io.ErrUnexpectedEOF
	case err != nil:
		return "", err
	}
	return strings.TrimSuffix(string(line[:len(line)-1]), "\r"), nil
}
