package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/feed/feedrpc"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	methodStartFeed transport.Method = 565 + iota
	methodReadChanges
)

const (
	// primaryTimeout spans a failover.
	primaryTimeout = 30 * time.Second
	// inventoryConcurrency is the number of shards that an inventory reads at a time.
	inventoryConcurrency = 16
	// maxRelayedEventCount keeps a reply far below the transport's limit.
	maxRelayedEventCount = 2000
	codeFeedRefusal      = 565
)

// ChangesQuery has the parameters of GET /BUCKET?changes.
type ChangesQuery struct {
	Bucket, Cursor, Start, Partition, Prefix string
	Wait                                     time.Duration
}

// ServeFeeds makes a node answer Client.StartFeed and Client.ReadChanges.
func ServeFeeds(t *transport.Transport, objects *gateway.Gateway) {
	start := transport.Action[string]{Name: "start_feed", Role: pki.RoleManage, IsRepetitive: true, FormatArguments: strconv.Quote}
	transport.HandleAction(t, methodStartFeed, start, func(ctx context.Context, _ topology.NodeID, bucket string) (struct{}, error) {
		return struct{}{}, markFeedRefusal(objects.StartFeed(ctx, bucket))
	})
	transport.HandleJSON(t, methodReadChanges, transport.AccessOperator, func(ctx context.Context, _ topology.NodeID, query ChangesQuery) (*feed.Response, error) {
		request, err := feedrpc.ParseRequest(query.Cursor, query.Start, query.Partition, query.Prefix)
		if err != nil {
			return nil, markFeedRefusal(err)
		}
		if err := objects.CheckWritable(ctx); err != nil { // The client then looks for the primary again.
			return nil, err
		}
		bucket, err := objects.ResolveBucket(ctx, query.Bucket)
		if err != nil {
			return nil, markFeedRefusal(err)
		}
		request.MaxCount = maxRelayedEventCount
		result, err := objects.ReadChanges(ctx, bucket, request, query.Wait, nil)
		if err != nil {
			return nil, markFeedRefusal(err)
		}
		return result.MakeResponse(), nil
	})
}

// markFeedRefusal gives codeFeedRefusal to an error that another attempt would repeat.
func markFeedRefusal(err error) error {
	if feedrpc.IsRefusal(err) || errors.Is(err, gateway.ErrNoSuchBucket) {
		return &transport.Error{Code: codeFeedRefusal, Message: err.Error()}
	}
	return err
}

// StartFeed returns once the primary records every change to bucket, whose feed must be enabled.
func (c *Client) StartFeed(ctx context.Context, bucket string) error {
	_, err := callPrimary[struct{}](ctx, c, 0, methodStartFeed, bucket)
	return err
}

// ReadChanges returns the next events from the primary. It follows a failover.
func (c *Client) ReadChanges(ctx context.Context, query ChangesQuery) (feed.Response, error) {
	return callPrimary[feed.Response](ctx, c, 0, methodReadChanges, query)
}

// callPrimary calls an idempotent method on a node of the primary, until it succeeds, is refused or primaryTimeout ends.
// Different values of nodeIndex select different nodes.
func callPrimary[Output any](ctx context.Context, c *Client, nodeIndex int, method transport.Method, input any) (output Output, err error) {
	c.mutex.Lock()
	taken := c.latest
	c.mutex.Unlock()
	if taken == nil {
		taken, err = c.takeSnapshot(ctx)
	}
	for start := time.Now(); err == nil; taken, err = c.pollSnapshot(ctx) {
		failure := errors.New("no node of the primary is reachable")
		if nodes := taken.listPrimaryNodes(); len(nodes) > 0 {
			attempt, cancel := context.WithTimeout(ctx, primaryTimeout)
			output, failure = transport.CallJSON[Output](attempt, c.transport, nodes[nodeIndex%len(nodes)], transport.LaneBulk, method, input)
			cancel()
		}
		if remote, isRemote := errors.AsType[*transport.Error](failure); failure == nil || (isRemote && remote.Code == codeFeedRefusal) || time.Since(start) >= primaryTimeout {
			return output, failure
		}
	}
	return output, err
}

// listPrimaryNodes returns the nodes of the primary that hold a lease.
func (s *snapshot) listPrimaryNodes() (nodes []topology.NodeID) {
	for _, node := range s.deployment.Nodes {
		received := s.responses[node.ID]
		if received.err == nil && received.report.Role == controlrpc.RolePrimary && node.ID.GetSite() == topology.GetOwner(s.deployment.Epoch) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// ReadInventory passes every version under prefix to visit, one call at a time and in no order. It
// returns the cursor of the changes that the inventory may lack, which is empty if the bucket has no feed.
func (c *Client) ReadInventory(ctx context.Context, bucket, prefix string, visit func(*feed.Event) error) (string, error) {
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return "", err
	}
	var mutex sync.Mutex
	visitAll := func(events []feed.Event) (err error) {
		mutex.Lock()
		defer mutex.Unlock()
		for index := 0; index < len(events) && err == nil; index++ {
			if event := &events[index]; event.Kind == feed.EventInventory {
				err = visit(event)
			} else if event.Kind == feed.EventReconcile {
				err = fmt.Errorf("%s during the inventory; run it again", event.Reason)
			}
		}
		return err
	}
	cursors := make([]*feed.Cursor, min(inventoryConcurrency, taken.deployment.ShardCount))
	readers, ctx := errgroup.WithContext(ctx)
	for index := range cursors {
		readers.Go(func() error {
			query := ChangesQuery{Bucket: bucket, Prefix: prefix, Start: string(feedrpc.StartInventory), Partition: feed.Partition{Index: index, Count: len(cursors)}.String()}
			for {
				response, err := callPrimary[feed.Response](ctx, c, index, methodReadChanges, query)
				if err == nil {
					err = visitAll(response.Events)
				}
				if err != nil || response.Cursor == "" {
					return err
				}
				if cursors[index], err = feed.ParseCursor(response.Cursor); err != nil || cursors[index].Inventory.RemainingCount == 0 {
					return err
				}
				query = ChangesQuery{Bucket: bucket, Prefix: prefix, Cursor: response.Cursor}
			}
		})
	}
	if err := readers.Wait(); err != nil || slices.ContainsFunc(cursors, func(cursor *feed.Cursor) bool { return cursor == nil || cursor.FeedID == 0 }) {
		return "", err
	}
	return feed.JoinCursors(cursors).String(), nil
}
