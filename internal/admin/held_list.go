package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// heldPageRequest is the input of methodListHeld.
type heldPageRequest struct {
	Epochs control.EpochRange
	Prefix object.Key
	From   []byte
}

// heldSearch finds the held copies of one failover under one prefix.
type heldSearch struct {
	client   *Client
	taken    *snapshot
	clusters []topology.Site // The primary first, since a restore writes there.
	periods  []control.HoldPeriod
	epochs   control.EpochRange
	prefix   object.Key
}

// startHeldSearch waits for every shard of both clusters, because either may have the newest copy of a key. A cluster that is being rebuilt is left out.
func (c *Client) startHeldSearch(ctx context.Context, epoch object.Epoch, bucket, prefix string) (*heldSearch, error) {
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	current := taken.deployment
	_, isActivated := current.findEpochRecord(epoch)
	periods := control.SelectHoldPeriods(current.Epochs, epoch)
	switch {
	case current.ClusterVersion < release.VersionSettledKeys:
		return nil, fmt.Errorf("held copies need cluster version %d, but it is %d; upgrade every node first", release.VersionSettledKeys, current.ClusterVersion)
	case !isActivated || len(periods) == 0:
		return nil, fmt.Errorf("no failover has ended epoch %d, so it has no held copies; the current epoch is %d", epoch, current.Epoch)
	}
	primary := topology.GetOwner(current.Epoch)
	search := &heldSearch{client: c, clusters: []topology.Site{primary}, periods: periods, epochs: selectHoldEpochs(epoch, periods), prefix: object.Key{Name: prefix}}
	if !current.Clusters[primary.GetPeer()].Rebuilding {
		search.clusters = append(search.clusters, primary.GetPeer())
	}
	if search.taken, err = c.waitForSnapshot(ctx, taken, func(polled *snapshot) error { return polled.requireAllShards(search.clusters...) }); err != nil {
		return nil, err
	}
	names, err := c.fetchBucketNames(ctx, search.taken)
	if err == nil {
		search.prefix.Bucket, err = names.findID(bucket)
	}
	return search, err
}

// isDeletedAfterPeriod reports whether the key of source got new content, and that was deleted after the hold periods of the search.
func (s *heldSearch) isDeletedAfterPeriod(source gateway.RestorationSource) bool {
	return source.DeletedAt != 0 && !slices.ContainsFunc(s.periods, func(period control.HoldPeriod) bool {
		return period.IsOpen(time.UnixMilli(source.DeletedAt), control.HoldDuration)
	})
}

// heldVersions is the held copies and markers of one object, each with the clusters that have it.
type heldVersions []gateway.RestorationSource

func (h heldVersions) find(version object.VersionInfo) *gateway.RestorationSource {
	if index := slices.IndexFunc(h, func(source gateway.RestorationSource) bool { return source.Version == version }); index >= 0 {
		return &h[index]
	}
	return nil
}

// selectSource returns the source that restores version, which is a live version unless h has it.
func (h heldVersions) selectSource(version object.VersionInfo) *gateway.RestorationSource {
	source := *cmp.Or(h.find(version), &gateway.RestorationSource{Version: version})
	for _, other := range h {
		areNullVersions := version.GetID() == object.NullVersionID && other.Version.GetID() == object.NullVersionID
		if areNullVersions && version.Version.After(other.Version.Version) && !other.Version.Flags.IsDeleteMarker() {
			source.Predecessors = append(source.Predecessors, other)
		}
	}
	return &source
}

// listShard returns what both clusters hold in one shard, by the object's name.
func (s *heldSearch) listShard(ctx context.Context, id topology.ShardID) (map[string]heldVersions, error) {
	objects := map[string]heldVersions{}
	for _, cluster := range s.clusters {
		for from, hasMore := []byte(nil), true; hasMore; hasMore = from != nil {
			page, err := callShard[shard.HeldPage](ctx, s.client, shardAddress{cluster, id}, methodListHeld, heldPageRequest{s.epochs, s.prefix, from})
			if err != nil {
				return nil, err
			}
			for _, held := range page.Keys {
				if source := objects[held.Key.Name].find(held.Version); source != nil {
					source.Clusters, source.DeletedAt = append(source.Clusters, cluster), max(source.DeletedAt, held.DeletedAt)
				} else {
					objects[held.Key.Name] = append(objects[held.Key.Name], gateway.RestorationSource{Version: held.Version, Clusters: []topology.Site{cluster}, DeletedAt: held.DeletedAt})
				}
			}
			from = page.Next
		}
	}
	return objects, nil
}

// RestoreHeldCopy is RestoreObject for the newest held copy of request.Key, or the one with request.VersionID.
func (c *Client) RestoreHeldCopy(ctx context.Context, request gateway.Restoration) (gateway.WriteResult, error) {
	search, err := c.startHeldSearch(ctx, request.Epoch, request.Bucket, request.Key+"\x00")
	if err != nil {
		return gateway.WriteResult{}, err
	}
	key := object.Key{Bucket: search.prefix.Bucket, Name: request.Key}
	objects, err := search.listShard(ctx, topology.FindShard(key, search.taken.deployment.ShardCount))
	if err != nil {
		return gateway.WriteResult{}, err
	}
	candidates := slices.DeleteFunc(slices.Clone(objects[request.Key]), func(source gateway.RestorationSource) bool {
		isOtherVersion := request.VersionID != "" && request.VersionID != key.FormatVersionID(source.Version.GetID())
		return isOtherVersion || source.Version.Flags.IsDeleteMarker()
	})
	if len(candidates) == 0 {
		return gateway.WriteResult{}, fmt.Errorf("neither cluster holds such a copy of key %q from the failover that ended epoch %d", request.Key, request.Epoch)
	}
	newest := slices.MaxFunc(candidates, func(x, y gateway.RestorationSource) int {
		return x.Version.GetPosition().Compare(y.Version.GetPosition())
	})
	request.Source = objects[request.Key].selectSource(newest.Version)
	return c.RestoreObject(ctx, request)
}
