package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	supervisionInterval = 250 * time.Millisecond
	checkpointInterval  = 2 * time.Second
	batchRetryDelay     = time.Second
	batchLength         = 64
	batchesPerNode      = 3
	// maxUncommittedBatches bounds how far the other batches run ahead of one with a large object.
	maxUncommittedBatches = 4096
)

// passID identifies a running pass. A change of any field starts it again from its checkpoint.
type passID struct {
	bucket   object.BucketID
	revision uint64
	kind     control.ImportPassKind
	epoch    object.Epoch
	nodes    string
}

// listDuePasses returns the passes that this node should run.
func (s *Service) listDuePasses(configuration *control.Configuration) (due []passID) {
	if len(configuration.Imports) == 0 || !s.options.Control.IsPrimary() || !s.options.IsCoordinator() {
		return nil
	}
	nodes := fmt.Sprint(configuration.ListNodeIDs(configuration.GetPrimary()))
	for id, open := range configuration.Imports {
		for kind, pass := range open.Passes {
			if kind := control.ImportPassKind(kind); !pass.IsComplete && (kind != control.ImportComparison || open.Passes[control.ImportCopy].IsComplete) {
				due = append(due, passID{bucket: id, revision: open.Revision, kind: kind, epoch: configuration.Epoch, nodes: nodes})
			}
		}
	}
	return due
}

func (s *Service) superviseCoordinators() {
	type runningPass struct {
		ctx    context.Context
		cancel context.CancelFunc
	}
	running := map[passID]runningPass{}
	for wait.Sleep(s.ctx, supervisionInterval) == nil {
		configuration := s.options.Control.GetConfiguration()
		s.discardSources(configuration.Imports)
		due := s.listDuePasses(configuration)
		for id, pass := range running {
			if pass.ctx.Err() != nil || !slices.Contains(due, id) {
				pass.cancel()
				delete(running, id)
			}
		}
		for _, id := range due {
			if _, isRunning := running[id]; isRunning {
				continue
			}
			ctx, cancel := context.WithCancel(s.ctx)
			running[id] = runningPass{ctx, cancel}
			s.tasks.Go(func() {
				defer cancel()
				if err := s.runPass(ctx, configuration, id); err != nil && ctx.Err() == nil {
					s.options.Logger.Warn("an import resumes from its checkpoint", "bucket", configuration.Imports[id.bucket].Bucket.Name, "error", err)
					_ = wait.Sleep(ctx, batchRetryDelay) // The supervisor notices the end of ctx.
				}
			})
		}
	}
}

// coordinator runs one pass.
type coordinator struct {
	*job
	id        passID
	freeNodes chan topology.NodeID // Has each node batchesPerNode times.
	batches   chan *batch          // In the order of the listing.
	workers   sync.WaitGroup
	lastError atomic.Pointer[string] // Since the last checkpoint.
}

// batch is a range of the listing. counts is set when done is closed.
type batch struct {
	lastKey string
	counts  control.ImportCounts
	done    chan struct{}
}

func (s *Service) runPass(ctx context.Context, configuration *control.Configuration, id passID) error {
	j, err := s.openJob(ctx, id.bucket)
	if err != nil {
		return err
	}
	nodes, pass := configuration.ListNodeIDs(configuration.GetPrimary()), configuration.Imports[id.bucket].Passes[id.kind]
	c := &coordinator{job: j, id: id, freeNodes: make(chan topology.NodeID, batchesPerNode*len(nodes)), batches: make(chan *batch, maxUncommittedBatches)}
	for _, node := range slices.Repeat(nodes, batchesPerNode) {
		c.freeNodes <- node
	}
	ctx, cancel := context.WithCancel(ctx)
	defer c.workers.Wait()
	defer cancel()
	c.workers.Go(func() { c.dispatchBatches(ctx, pass.Cursor) })
	return c.commitCheckpoints(ctx, pass)
}

// keyReader is a listing or a checkedListing.
type keyReader interface {
	readKeys(ctx context.Context) ([]sourceKey, error)
	isComplete() bool
}

// dispatchBatches lists the source after cursor, and closes batches at the end of the listing.
func (c *coordinator) dispatchBatches(ctx context.Context, cursor string) {
	var list keyReader = c.source.openListing("", cursor, pageLength)
	if c.id.kind == control.ImportComparison {
		list = c.source.openCheckedListing(cursor)
	}
	var failure error
	for !list.isComplete() && failure == nil && ctx.Err() == nil {
		keys, err := list.readKeys(ctx)
		if errors.Is(err, errSourceInconsistent) {
			failure = err
		} else if err != nil && c.waitAfterError(ctx, fmt.Errorf("list the source: %w", err)) != nil {
			return
		}
		for keys := range slices.Chunk(keys, batchLength) {
			if last := &keys[len(keys)-1]; !last.IsUnlisted {
				cursor = last.Name
			}
			if c.dispatchBatch(ctx, keys, cursor) != nil {
				return
			}
		}
	}
	if failure == nil && c.id.kind == control.ImportComparison {
		failure = c.recheckSettings(ctx)
	}
	if ctx.Err() != nil || (failure != nil && c.dispatchFailure(ctx, cursor, failure) != nil) {
		return
	}
	close(c.batches)
}

// recheckSettings repeats the check of the opening until the source answers, because its settings may have changed since.
func (c *coordinator) recheckSettings(ctx context.Context) error {
	for {
		err := c.source.checkSettings(ctx, c.bucket)
		if err == nil || errors.Is(err, errUnsupported) || c.waitAfterError(ctx, err) != nil {
			return err
		}
	}
}

// dispatchFailure counts a failure of the whole source, so that the import cannot be closed.
func (c *coordinator) dispatchFailure(ctx context.Context, cursor string, cause error) error {
	failure := control.ImportFailure{Reason: truncateText(fmt.Sprintf("source bucket %q: %v", c.source.Bucket, cause))}
	last := &batch{lastKey: cursor, counts: control.ImportCounts{FailedCount: 1, Failures: []control.ImportFailure{failure}}, done: make(chan struct{})}
	close(last.done)
	return c.enqueueBatch(ctx, last)
}

func (c *coordinator) dispatchBatch(ctx context.Context, keys []sourceKey, cursor string) error {
	next := &batch{lastKey: cursor, done: make(chan struct{})}
	if c.id.kind == control.ImportCount {
		next.counts = countKeys(keys)
		close(next.done)
	} else if node, err := c.acquireNode(ctx); err != nil {
		return err
	} else {
		c.workers.Go(func() { c.runBatch(ctx, node, next, keys) })
	}
	return c.enqueueBatch(ctx, next)
}

func (c *coordinator) enqueueBatch(ctx context.Context, next *batch) error {
	select {
	case c.batches <- next:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *coordinator) acquireNode(ctx context.Context) (topology.NodeID, error) {
	select {
	case node := <-c.freeNodes:
		return node, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// runBatch sends keys to node, and after each failure to the following one. It keeps its slot meanwhile, so failing batches stop the listing.
func (c *coordinator) runBatch(ctx context.Context, node topology.NodeID, target *batch, keys []sourceKey) {
	defer func() { c.freeNodes <- node }()
	nodes := c.options.Control.GetConfiguration().ListNodeIDs(node.GetSite())
	for receiver := node; len(nodes) > 0; receiver = nodes[(slices.Index(nodes, receiver)+1)%len(nodes)] {
		counts, err := transport.CallJSON[control.ImportCounts](ctx, c.options.Transport, receiver, transport.LaneBulk, methodReconcileKeys, batchRequest{c.id.bucket, keys})
		if err == nil {
			target.counts = counts
			close(target.done)
			return
		}
		if c.waitAfterError(ctx, fmt.Errorf("node %s: %w", receiver, err)) != nil {
			return
		}
	}
}

func (c *coordinator) waitAfterError(ctx context.Context, cause error) error {
	c.lastError.Store(new(truncateText(cause.Error())))
	return wait.Sleep(ctx, batchRetryDelay)
}

// commitCheckpoints adds the batches to pass in order, and commits it periodically and at the end.
func (c *coordinator) commitCheckpoints(ctx context.Context, pass control.ImportPass) error {
	ticker := time.NewTicker(checkpointInterval)
	defer ticker.Stop()
	start, committed := time.Now().Add(-pass.Elapsed), pass
	var oldest *batch
	for !pass.IsComplete {
		batches, done := c.batches, chan struct{}(nil)
		if oldest != nil {
			batches, done = nil, oldest.done
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-done:
			pass.Add(oldest.counts)
			pass.Cursor, pass.LastError, oldest = oldest.lastKey, "", nil
			continue
		case oldest = <-batches:
			if oldest != nil {
				continue
			}
			pass.IsComplete, pass.LastError = true, ""
		case <-ticker.C:
			if message := c.lastError.Swap(nil); message != nil {
				pass.LastError = *message
			}
			if pass.Cursor == committed.Cursor && pass.LastError == committed.LastError {
				continue
			}
		}
		pass.Elapsed = time.Since(start)
		if _, err := c.options.Control.Submit(ctx, control.RecordImportProgress{Bucket: c.id.bucket, Revision: c.id.revision, Kind: c.id.kind, Pass: pass}); err != nil {
			return fmt.Errorf("commit a checkpoint: %w", err)
		}
		pass.Sequence++
		committed = pass
	}
	return nil
}
