package gateway

import (
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// observeLatency makes the background work of cluster yield to a request that began at start and moved bodySize bytes.
func (g *Gateway) observeLatency(cluster topology.Site, kind admission.RequestKind, bodySize int, start time.Time) {
	switch {
	case cluster != g.site:
		kind = admission.RequestForwarded
	case bodySize > object.MaxSmallBodySize:
		kind = admission.RequestLarge
	}
	g.scheduler.ObserveRequest(cluster, kind, time.Since(start))
}
