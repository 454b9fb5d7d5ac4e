package importer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/network/pki"
)

const (
	// sourceTimeout bounds the wait for a connection, for the head of a response, and for each read of its body.
	sourceTimeout   = time.Minute
	maxDocumentSize = 16 << 20
	emptyBodySHA256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// The classes of the source's errors.
var (
	errSourceUnavailable = errors.New("the source is unavailable") // It is retried without limit, because it says nothing about the key.
	errSourceFailed      = errors.New("the source failed")         // It is retried maxAttemptCount times.
	errUnsupported       = errors.New("cannot be imported")        // It is reported.
	// errSourceInconsistent ends a pass with a failure, because its listing may have omitted keys.
	errSourceInconsistent = errors.New("the source is inconsistent")
)

var errOtherDocument = fmt.Errorf("%w: its response is not the requested document", errSourceFailed)

// source reads one bucket of another S3 store. It uses the signer and the documents of minio-go. That
// library's Client can neither resume a listing of versions at a key nor read the ACL of a version.
type source struct {
	control.ImportSource
	secret string
	client *http.Client
	// isEpochstore is set by a response of another deployment, whose dates need not be in the order of its versions.
	isEpochstore atomic.Bool
	bucketOwner  atomic.Pointer[string] // Nil until it is read, and empty if the source does not show it.

	walksDirectories, isOrderProbed atomic.Bool // See skippedKeySearch.
}

func newSource(description control.ImportSource, secretsKey *pki.SecretsKey) (*source, error) {
	secret, err := description.DecryptSecret(secretsKey)
	if err != nil {
		return nil, fmt.Errorf("decrypt the source's secret: %w", err)
	}
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12}
	if description.AuthorityPEM != "" {
		tlsConfig.RootCAs = x509.NewCertPool()
		tlsConfig.RootCAs.AppendCertsFromPEM([]byte(description.AuthorityPEM))
	}
	return &source{ImportSource: description, secret: secret, client: &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }, // Only an operator names an address.
		Transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: sourceTimeout}).DialContext,
			TLSClientConfig:     tlsConfig,
			DisableCompression:  true, // An object with Content-Encoding must keep its bytes.
			MaxIdleConnsPerHost: maxConcurrentKeys + maxRequestedKeys,
			IdleConnTimeout:     sourceTimeout,
		},
	}}, nil
}

// sendRequest returns a successful response for the object key, or for the bucket if key is empty. The caller closes its body.
func (s *source) sendRequest(ctx context.Context, method, key string, query url.Values) (*http.Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	body := &responseBody{timer: time.AfterFunc(sourceTimeout, cancel), cancel: cancel}
	defer body.timer.Stop()
	address := s.Endpoint + s3utils.EncodePath("/"+s.Bucket+"/"+key) + "?" + s3utils.QueryEncode(query)
	request, err := http.NewRequestWithContext(ctx, method, address, nil)
	if err != nil {
		cancel()
		return nil, fmt.Errorf("%w: %w", errUnsupported, err)
	}
	request.Header.Set("X-Amz-Content-Sha256", emptyBodySHA256)
	response, err := s.client.Do(signer.SignV4(*request, s.AccessKeyID, s.secret, "", s.Region))
	if err != nil {
		cancel()
		return nil, fmt.Errorf("%w: %w", errSourceUnavailable, errors.Unwrap(err)) // Without the URL, which has the key.
	}
	body.body, response.Body = response.Body, body
	s.recordServer(response.Header.Get("Server"))
	if err := s.checkReplicationState(response.Header); err != nil {
		return nil, errors.Join(err, body.Close())
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		return response, nil
	}
	defer body.Close()
	return nil, convertRefusal(response)
}

// checkReplicationState refuses a response of another deployment that may lack some of its acknowledged writes.
func (s *source) checkReplicationState(headers http.Header) error {
	switch role := headers.Get("X-Epochstore-Role"); {
	case headers.Get("X-Epochstore-Undrained") == "true":
		return fmt.Errorf("%w: it has an undrained epoch, so it may lack acknowledged writes; wait for its drain", errSourceUnavailable)
	case role == string(controlrpc.RolePrimary):
		s.isEpochstore.Store(true)
	case role != "":
		return fmt.Errorf("%w: its role is %.20q, so it may lack acknowledged writes; the endpoint must reach its primary", errSourceUnavailable, role)
	}
	return nil
}

// getRefusalStatus returns the status of the source's response that caused err, or zero.
func getRefusalStatus(err error) int {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return refusal.StatusCode
}

// isNotImplemented reports whether err says that the source lacks an operation.
func isNotImplemented(err error) bool {
	status := getRefusalStatus(err)
	return status == http.StatusNotImplemented || status == http.StatusMethodNotAllowed
}

func convertRefusal(response *http.Response) error {
	var refusal minio.ErrorResponse
	_ = xml.NewDecoder(io.LimitReader(response.Body, maxDocumentSize)).Decode(&refusal) // A proxy may send another format.
	refusal.StatusCode = response.StatusCode
	class := errUnsupported
	switch status := response.StatusCode; {
	case status == http.StatusTooManyRequests, status >= http.StatusBadGateway, refusal.Code == "RequestTimeTooSkewed",
		refusal.Code == "InvalidAccessKeyId", refusal.Code == "SignatureDoesNotMatch":
		class = errSourceUnavailable
	case status == http.StatusInternalServerError, status == http.StatusRequestTimeout:
		class = errSourceFailed
	}
	return fmt.Errorf("%w: the source answered %d %.50s: %.200w", class, response.StatusCode, refusal.Code, refusal)
}

// readDocument decodes the XML response to a GET into document.
func (s *source) readDocument(ctx context.Context, key string, query url.Values, document any) error {
	response, err := s.sendRequest(ctx, http.MethodGet, key, query)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	encoded, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentSize))
	if err != nil {
		return err
	}
	if err := xml.Unmarshal(encoded, document); err != nil {
		return fmt.Errorf("%w: %w", errOtherDocument, err)
	}
	return nil
}

// responseBody applies sourceTimeout to each read, and classifies its errors.
type responseBody struct {
	body   io.ReadCloser
	timer  *time.Timer
	cancel context.CancelFunc
}

// Read implements io.Reader.
func (b *responseBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(sourceTimeout)
	count, err := b.body.Read(buffer)
	b.timer.Stop()
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: read its response: %s", errSourceFailed, err.Error())
	}
	return count, err
}

// Close implements io.Closer.
func (b *responseBody) Close() error {
	defer b.cancel()
	return b.body.Close()
}

// checkSettings fails with errUnsupported unless the source shows that its bucket has no object lock, and no versions that bucket cannot store.
func (s *source) checkSettings(ctx context.Context, bucket gateway.Bucket) error {
	var versioning minio.BucketVersioningConfiguration
	if err := s.readDocument(ctx, "", url.Values{"versioning": {""}}, &versioning); err != nil {
		return err
	}
	var lock struct{ ObjectLockEnabled string }
	switch err := s.readDocument(ctx, "", url.Values{"object-lock": {""}}, &lock); {
	case err != nil && getRefusalStatus(err) != http.StatusNotFound && !isNotImplemented(err):
		return fmt.Errorf("read its object lock configuration, which needs s3:GetBucketObjectLockConfiguration: %w", err)
	case lock.ObjectLockEnabled == "Enabled":
		return fmt.Errorf("%w: it has object lock, whose retentions and legal holds an import cannot keep", errUnsupported)
	case versioning.Status != "" && !bucket.IsVersioned():
		return fmt.Errorf("%w: it has versions; enable versioning on bucket %q first", errUnsupported, bucket.Name)
	}
	return nil
}
