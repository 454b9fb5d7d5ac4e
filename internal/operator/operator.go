// Package operator implements the procedures behind the operator's commands.
// Each one checks that it is safe, submits a control command and waits for its
// effect. The coordinator completes a submitted change even if the operator's
// process ends, and every procedure can be run again.
package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	pollInterval = 25 * time.Millisecond
	// probeTimeout bounds a question to nodes that may be paused or cut off.
	probeTimeout = time.Second
)

// Operator runs procedures against a deployment.
type Operator struct {
	*controlrpc.Remote
	transport       *transport.Transport
	configuredNodes []topology.Node
}

// New returns an Operator that finds the control leader among nodes. Until its
// first successful call, GetConfiguration returns a placeholder.
func New(t *transport.Transport, nodes []topology.Node) *Operator {
	placeholder := &control.Configuration{Nodes: nodes}
	placeholder.Voters = placeholder.ListNodeIDs(topology.ClusterA, topology.ClusterB, topology.Witness)
	return &Operator{Remote: controlrpc.NewRemote(t, placeholder, time.Now), transport: t, configuredNodes: nodes}
}

// NewTransport returns a transport that authenticates with the operator certificate of file.
func NewTransport(file *config.File) (*transport.Transport, error) {
	tlsConfig, err := file.LoadTLS(pki.Operator)
	if err != nil {
		return nil, err
	}
	return transport.New(transport.Options{Self: transport.Operator, Nodes: file.GetNodes(), TLS: tlsConfig})
}

// Dial returns an Operator on a transport of NewTransport.
func Dial(file *config.File) (*Operator, error) {
	t, err := NewTransport(file)
	if err != nil {
		return nil, err
	}
	return New(t, file.GetNodes()), nil
}

// Close closes the Operator's transport.
func (o *Operator) Close() error { return o.transport.Close() }

// WaitUntil returns the first current Configuration that satisfies condition.
func (o *Operator) WaitUntil(ctx context.Context, condition func(*control.Configuration) bool) (*control.Configuration, error) {
	for {
		configuration, err := o.Refresh(ctx)
		if err == nil && condition(configuration) {
			return configuration, nil
		}
		if errors.Is(err, transport.ErrNotAuthorized) || wait.Sleep(ctx, pollInterval) != nil {
			return nil, errors.Join(context.Cause(ctx), err)
		}
	}
}

// countLedShards returns how many shards of cluster have a leader, as soon as
// all do or timeout has elapsed.
func (o *Operator) countLedShards(ctx context.Context, cluster topology.Site, timeout time.Duration) int {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	shardCount := o.GetConfiguration().ShardCount
	reports, _ := o.PollShards(ctx, cluster, 0, func(reports controlrpc.ShardReports) bool { return len(reports) == shardCount })
	return len(reports)
}

// submitIdempotent submits a command that may be applied twice, until its outcome is known.
func (o *Operator) submitIdempotent(ctx context.Context, command control.Command) (*control.Configuration, error) {
	for {
		configuration, err := o.Submit(ctx, command)
		if !errors.Is(err, control.ErrOutcomeUnknown) {
			return configuration, err
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%w: %w", err, context.Cause(ctx))
		}
	}
}
