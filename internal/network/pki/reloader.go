package pki

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// reloadInterval is the least time between two reads of the same files.
const reloadInterval = time.Second

// Reloader follows a TLS configuration whose files may be renewed while the process runs.
// It keeps the last valid configuration, so a half-copied pair of files breaks nothing.
type Reloader struct {
	load    func() (*tls.Config, error)
	logger  *slog.Logger
	current atomic.Pointer[tls.Config]

	mutex     sync.Mutex // Held while loading.
	loadedAt  time.Time
	lastError string
}

// NewReloader returns an error if the first call of load does.
func NewReloader(load func() (*tls.Config, error), logger *slog.Logger) (*Reloader, error) {
	config, err := load()
	if err != nil {
		return nil, err
	}
	r := &Reloader{load: load, logger: logger, loadedAt: time.Now()}
	r.current.Store(config)
	return r, nil
}

// GetConfig returns the current configuration, which the caller must not modify.
// At most one caller at a time waits for the disk.
func (r *Reloader) GetConfig() *tls.Config {
	if r.mutex.TryLock() {
		defer r.mutex.Unlock()
		if time.Since(r.loadedAt) >= reloadInterval {
			r.reloadConfig()
		}
	}
	return r.current.Load()
}

func (r *Reloader) reloadConfig() {
	config, err := r.load()
	r.loadedAt = time.Now()
	switch {
	case err == nil:
		r.lastError = ""
		r.current.Store(config)
	case err.Error() != r.lastError:
		r.lastError = err.Error()
		r.logger.Warn("cannot reload a certificate; keeping the previous one", "error", err)
	}
}

// NewHTTPSConfig returns a server configuration that presents the current certificate.
func (r *Reloader) NewHTTPSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &r.GetConfig().Certificates[0], nil },
	}
}

// GetExpiry returns when the current certificate expires.
func (r *Reloader) GetExpiry() time.Time { return r.GetConfig().Certificates[0].Leaf.NotAfter }

// GetAuthorityExpiry returns when the authority of a configuration from LoadMutualTLS
// expires. It returns the Unix epoch if the authority does not verify the certificate.
func (r *Reloader) GetAuthorityExpiry() time.Time {
	config := r.GetConfig()
	leaf := config.Certificates[0].Leaf
	chains, err := leaf.Verify(x509.VerifyOptions{Roots: config.RootCAs, CurrentTime: leaf.NotBefore.Add(backdating)})
	if err != nil {
		return time.Unix(0, 0)
	}
	return chains[0][len(chains[0])-1].NotAfter
}
