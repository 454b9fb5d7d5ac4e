package devcluster

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	healthPath    = "/_epochstore/health/primary"
	probeInterval = 250 * time.Millisecond
	probeTimeout  = time.Second
)

// health is the result of a probe. Each value implies the previous one.
type health int32

const (
	healthDown health = iota
	healthLive
	healthPrimary
)

// backend is the S3 port of one node.
type backend struct {
	id      topology.NodeID
	address string
	health  atomic.Int32
}

func (b *backend) setHealth(value health) { b.health.Store(int32(value)) }

// addBackend probes node from now on, unless it is a witness.
func (e *endpoint) addBackend(node config.Node) {
	if node.S3Address == "" {
		return
	}
	added := &backend{id: node.Name, address: node.S3Address}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.backends = append(e.backends, added)
	e.tasks.Go(func() {
		for {
			e.probeBackend(added)
			if wait.Sleep(e.ctx, probeInterval) != nil {
				return
			}
		}
	})
}

// selectBackend returns the next node with a lease in round-robin order, or nil.
func (e *endpoint) selectBackend() *backend {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for range e.backends {
		e.nextIndex = (e.nextIndex + 1) % len(e.backends)
		if candidate := e.backends[e.nextIndex]; health(candidate.health.Load()) == healthPrimary {
			return candidate
		}
	}
	return nil
}

func (e *endpoint) probeNode(id topology.NodeID) health {
	e.mutex.Lock()
	backends := e.backends
	e.mutex.Unlock()
	if index := slices.IndexFunc(backends, func(b *backend) bool { return b.id == id }); index >= 0 {
		return e.probeBackend(backends[index])
	}
	return healthDown
}

func (e *endpoint) probeBackend(target *backend) (result health) {
	defer func() { target.setHealth(result) }()
	ctx, cancel := context.WithTimeout(e.ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.scheme+"://"+target.address+healthPath, http.NoBody)
	if err != nil {
		return healthDown
	}
	response, err := e.transport.RoundTrip(request)
	if err != nil {
		return healthDown
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode != http.StatusOK {
		return healthLive
	}
	return healthPrimary
}
