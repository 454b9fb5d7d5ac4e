package shardrpc

import (
	"slices"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// route caches the leader of one shard. The cache is only a hint: a replica
// that does not lead refuses the request.
type route struct {
	address   Address
	header    []byte               // For a shard that was never restored.
	leader    atomic.Uint32        // A topology.NodeID; zero until the first request.
	probeTick atomic.Pointer[tick] // The tick in which the last probe was sent.
}

func newRoutes(cluster topology.Site, shardCount int) []route {
	routes := make([]route, shardCount)
	for index := range routes {
		id := topology.ShardID(index)
		routes[index].address, routes[index].header = Address{Cluster: cluster, Shard: id}, encodeHeader(shardReference{ID: id})
	}
	return routes
}

func (r *Router) getRoute(address Address) *route { return &r.routes[address.Cluster][address.Shard] }

func (r *Router) getReference(address Address) shardReference {
	return shardReference{ID: address.Shard, Incarnation: r.getConfiguration().GetRestoreIncarnation(address.Cluster, address.Shard)}
}

func (r *Router) getHeader(route *route) []byte {
	if reference := r.getReference(route.address); reference.Incarnation != 0 {
		return encodeHeader(reference)
	}
	return route.header
}

// GetLeader returns the node that the next request to address is sent to.
func (r *Router) GetLeader(address Address) topology.NodeID { return r.getLeader(r.getRoute(address)) }

func (r *Router) getLeader(route *route) topology.NodeID {
	if route.leader.Load() == 0 {
		route.leader.CompareAndSwap(0, uint32(r.listReplicas(route.address)[0]))
	}
	return topology.NodeID(route.leader.Load())
}

// listReplicas returns every node that may lead the shard, preferred leader first.
func (r *Router) listReplicas(address Address) []topology.NodeID {
	return r.getConfiguration().ListPossibleReplicas(address.Cluster, address.Shard)
}

// replaceLeader records that failed does not serve the shard. Without a hint,
// the next replica in placement order is tried. A node that names itself stays
// the leader, because a change would abort the shard's other calls to it.
func (r *Router) replaceLeader(route *route, failed, hint topology.NodeID) {
	if hint == 0 {
		replicas := r.listReplicas(route.address)
		hint = replicas[(slices.Index(replicas, failed)+1)%len(replicas)]
	}
	route.leader.CompareAndSwap(uint32(failed), uint32(hint))
}

// probeLeader asks the replicas other than silent whether one of them leads the
// shard, at most once per tick. The answer arrives at handleAnnouncement.
func (r *Router) probeLeader(route *route, silent topology.NodeID, current *tick) {
	if route.probeTick.Swap(current) == current {
		return
	}
	for _, replica := range r.listReplicas(route.address) {
		if replica != silent {
			r.transport.Send(replica, transport.LaneRequest, methodFindLeader, route.header)
		}
	}
}

func (r *Router) handleAnnouncement(request *transport.Request) {
	if reference, _, err := decodeHeader(request.Payload); err == nil {
		r.RecordLeader(reference.ID, request.From)
	}
}

// RecordLeader redirects the requests to shard id of the cluster of leader, including those that await a reply.
func (r *Router) RecordLeader(id topology.ShardID, leader topology.NodeID) {
	if routes := r.routes[leader.GetSite()]; int(id) < len(routes) {
		routes[id].leader.Store(uint32(leader))
	}
}
