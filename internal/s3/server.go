// Package s3 serves the S3 protocol over HTTP/1.1. It parses, authenticates and
// authorizes requests and formats responses; package gateway does the storing.
//
// operations.go lists what is served, and dispatch.go is the path of every
// request. Each other file holds one family of operations or one shared rule.
package s3

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/s3/accesslog"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	defaultRegion        = "us-east-1"
	defaultClientTimeout = 30 * time.Second
	// idleTimeout exceeds that of common clients, so that they close first and
	// never send a request on a connection that is being closed.
	idleTimeout        = 5 * time.Minute
	maxConnectionCount = 8192
	maxHeaderSize      = 16 << 10
	writeBufferSize    = 8 << 10
)

// Options configures a Server.
type Options struct {
	// SendTestEvent returns nil once a notification target has acknowledged a test event.
	SendTestEvent func(ctx context.Context, target, bucket string) error

	Gateway *gateway.Gateway
	Control Control
	Node    topology.NodeID
	// Region is what GetBucketLocation reports. Signatures may name any region.
	Region string
	// Domains enables virtual-host addressing: a Host of BUCKET.DOMAIN names a
	// bucket. "localhost" is always included.
	Domains []string
	// TrustedProxies holds the peers whose X-Forwarded-For is believed. If it is nil, the addresses of clients are unknown.
	TrustedProxies []netip.Prefix
	// TLSConfig enables HTTPS.
	TLSConfig *tls.Config
	// AccessLog, if set, receives one line of JSON for each request.
	AccessLog *accesslog.Writer
	// ClientTimeout bounds the time that a client may take to send its headers,
	// and to send or receive each 64 KiB of a body. The default is 30 s.
	ClientTimeout time.Duration
	Now           func() time.Time
	Logger        *slog.Logger
}

// Server is the S3 front end of one node.
type Server struct {
	options   Options
	gateway   *gateway.Gateway
	control   Control
	verifier  *auth.Verifier
	http      *fasthttp.Server
	accessLog slog.Handler // Nil without Options.AccessLog.

	// ctx ends when Shutdown stops waiting. Requests share it, because fasthttp
	// cannot tell that a client has gone while its handler runs.
	ctx    context.Context
	cancel context.CancelFunc

	isShuttingDown atomic.Bool
	connections    connectionSet
	throttle       scheduler.Throttle
	requests       sync.Pool // Of *request.
	lastRequestID  atomic.Uint64
	counters       map[*operation]*operationCounters

	hasServedLoadBalancer atomic.Bool
}

// NewServer returns a Server that is ready for Serve.
func NewServer(options Options) *Server {
	options.Region = cmp.Or(options.Region, defaultRegion)
	options.ClientTimeout = cmp.Or(options.ClientTimeout, defaultClientTimeout)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Domains = append([]string{"localhost"}, options.Domains...)
	if options.Now == nil {
		options.Now = time.Now
	}
	s := &Server{options: options, gateway: options.Gateway, control: options.Control, counters: newOperationCounters(), throttle: scheduler.NewThrottle(bulkSlotsPerThread)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.verifier = auth.NewVerifier(s.findCredential, options.Now)
	if options.AccessLog != nil {
		s.accessLog = slog.NewJSONHandler(options.AccessLog, nil)
	}
	s.requests.New = func() any { return &request{server: s} }
	s.lastRequestID.Store(rand.Uint64())
	s.http = &fasthttp.Server{
		// fasthttp's messages quote request lines, which hold presigned URLs.
		Logger:                discardLogger{},
		SecureErrorLogMessage: true,

		Name:                         "epochstore",
		Concurrency:                  2 * maxConnectionCount, // The listener enforces the limit.
		ReadBufferSize:               maxHeaderSize,
		WriteBufferSize:              writeBufferSize,
		ReadTimeout:                  options.ClientTimeout,
		IdleTimeout:                  idleTimeout,
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultContentType:         true,
		CloseOnShutdown:              true,
	}
	s.installHandlers(s.http)
	return s
}

// Serve accepts connections on listener until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	listener = &clientListener{Listener: listener, server: s, epoch: 1}
	// Shutdown may have run before fasthttp knew the listener.
	defer context.AfterFunc(s.ctx, func() { _ = listener.Close() })()
	if s.options.TLSConfig != nil {
		config := s.options.TLSConfig.Clone()
		config.NextProtos = []string{"http/1.1"}
		listener = tls.NewListener(listener, config)
	}
	return s.http.Serve(listener)
}

// AnnounceShutdown fails the primary health check and closes each connection
// after its next response, so that clients move away before Shutdown.
func (s *Server) AnnounceShutdown() { s.isShuttingDown.Store(true) }

// Shutdown stops accepting connections and waits for the requests in progress.
// When ctx ends, it aborts those that remain and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	err := s.http.ShutdownWithContext(ctx)
	s.cancel()
	s.connections.closeAll()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// findCredential refreshes the configuration before it calls a key unknown,
// so that a new key works on every node at once.
func (s *Server) findCredential(accessKeyID string) (_ auth.Credential, err error) {
	configuration := s.control.GetConfiguration()
	if configuration.GetAccessKey(accessKeyID) == nil && !configuration.IsRetired(s.options.Node) {
		if configuration, err = s.control.Refresh(s.ctx); err != nil {
			return auth.Credential{}, err
		}
	}
	switch key := configuration.GetAccessKey(accessKeyID); {
	case key != nil && configuration.IsUserSuspended(key.User):
		return auth.Credential{}, s3error.New(s3error.AccessDenied, "The user of the access key is suspended.")
	case key != nil:
		secret, err := s.control.DecryptSecret(key)
		return auth.Credential{User: key.User, AccessKeyID: key.ID, Secret: secret}, err
	case configuration.IsRetired(s.options.Node): // Its catalog is stale, so the key may be valid.
		return auth.Credential{}, s3error.New(s3error.ServiceUnavailable, "Node %s was removed from the deployment.", s.options.Node)
	default: // The ID is not quoted, because it may be a misplaced secret.
		return auth.Credential{}, s3error.New(s3error.InvalidAccessKeyID, "The access key ID does not exist or has been revoked.")
	}
}

type discardLogger struct{}

func (discardLogger) Printf(string, ...any) {}
