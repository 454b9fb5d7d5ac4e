// Package console serves a node's admin_address: the read-only web console,
// Prometheus metrics and runtime profiles, all behind one password.
package console

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"embed"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
)

// UserName is the user name of HTTP basic authentication.
const UserName = "admin"

const (
	readTimeout = 10 * time.Second
	idleTimeout = 2 * time.Minute
)

//go:embed assets
var assets embed.FS

// Options configures a Server.
type Options struct {
	Password string // If empty, every request is refused.
	Admin    *admin.Client
	Metrics  http.Handler
	// TLS serves HTTPS on every listener that is not bound to a loopback address.
	TLS    *tls.Config
	Logger *slog.Logger
}

// Server is the HTTP server of one node's admin_address.
type Server struct {
	server *http.Server
	done   chan struct{}
}

// Start serves listener until Close.
func Start(listener net.Listener, options Options) *Server {
	if address, isTCP := listener.Addr().(*net.TCPAddr); !isTCP || !address.IP.IsLoopback() {
		listener = tls.NewListener(listener, options.TLS)
	}
	s := &Server{done: make(chan struct{}), server: &http.Server{
		Handler:           newHandler(options),
		ReadHeaderTimeout: readTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}}
	go func() {
		defer close(s.done)
		if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Error("serving admin_address failed", "error", err)
		}
	}()
	return s
}

// Close closes the listener and all connections.
func (s *Server) Close() error {
	err := s.server.Close()
	<-s.done
	return err
}

func newHandler(options Options) http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, assets, "assets/index.html")
	})
	routes.Handle("GET /assets/", http.FileServerFS(assets))
	addAPIRoutes(routes, options.Admin)
	routes.Handle("GET /metrics", options.Metrics)
	routes.HandleFunc("GET /debug/pprof/", pprof.Index)
	routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		if !isAuthorized(request, options.Password) {
			header.Set("WWW-Authenticate", `Basic realm="epochstore", charset="UTF-8"`)
			http.Error(response, "log in as "+UserName+" with console.password from the configuration file", http.StatusUnauthorized)
			return
		}
		routes.ServeHTTP(response, request)
	})
}

func isAuthorized(request *http.Request, expectedPassword string) bool {
	user, password, _ := request.BasicAuth()
	// Comparing digests hides the length of the password too.
	offered, expected := sha256.Sum256([]byte(password)), sha256.Sum256([]byte(expectedPassword))
	return subtle.ConstantTimeCompare(offered[:], expected[:]) == 1 && user == UserName && expectedPassword != ""
}
