package controlrpc

import (
	"context"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// A shard's commits wait for its voter marks, so the control voters acknowledge them from memory, which needs no leader and no disk. Each
// voter then repeats them in its renewals until the control group has committed them. A starting node reads both the log and the voters' memory.

// voterMarksTimeout bounds the wait for a silent control voter.
const voterMarksTimeout = 500 * time.Millisecond

// receivedVoterMarks holds the latest marks that a node has received since its start.
type receivedVoterMarks struct {
	mutex sync.Mutex
	marks multiraft.VoterMarks
}

// handleExchangeVoterMarks keeps marks. If there are none, it returns those of the sender's cluster.
func (c *Client) handleExchangeVoterMarks(_ context.Context, from topology.NodeID, marks multiraft.VoterMarks) (multiraft.VoterMarks, error) {
	c.voterMarks.mutex.Lock()
	defer c.voterMarks.mutex.Unlock()
	if len(marks) == 0 {
		return multiraft.SelectVoterMarks(c.voterMarks.marks, from.GetSite()), nil
	}
	c.voterMarks.marks.MergeMarks(multiraft.SelectVoterMarks(marks, from.GetSite()))
	return nil, nil
}

// getUncommittedVoterMarks returns the received marks that the node's replica of the control group lacks, or nil without a replica.
func (c *Client) getUncommittedVoterMarks() multiraft.VoterMarks {
	group := c.replicas.GetGroup(c.GetConfiguration().GetControlGroup())
	if group == nil {
		return nil
	}
	c.voterMarks.mutex.Lock()
	defer c.voterMarks.mutex.Unlock()
	return c.voterMarks.marks.SelectLaterMarks(control.GetState(group).Watermarks)
}

func (c *Client) exchangeVoterMarks(ctx context.Context, voter topology.NodeID, marks multiraft.VoterMarks) (multiraft.VoterMarks, error) {
	ctx, cancel := context.WithTimeout(ctx, voterMarksTimeout)
	defer cancel()
	return transport.CallJSON[multiraft.VoterMarks](ctx, c.transport, voter, transport.LaneControl, methodExchangeVoterMarks, marks)
}

// StoreVoterMarks implements multiraft.Options.StoreVoterMarks. The calls to the slower voters continue after it returns.
func (c *Client) StoreVoterMarks(ctx context.Context, marks multiraft.VoterMarks) error {
	configuration := c.GetConfiguration()
	recipients := configuration.ListPossibleVoters()
	acknowledgements := make(chan topology.NodeID, len(recipients)) // Zero for a failed call.
	for _, node := range recipients {
		go func() {
			if _, err := c.exchangeVoterMarks(ctx, node, marks); err != nil {
				node = 0
			}
			acknowledgements <- node
		}()
	}
	var acknowledged []topology.NodeID
	for range recipients {
		acknowledged = append(acknowledged, <-acknowledgements)
		if configuration.HasControlQuorum(acknowledged) {
			return nil
		}
	}
	return control.ErrUnavailable
}

// confirmVoterMarks passes to the replicas the committed marks, and those of the voters that answer in time.
func (c *Client) confirmVoterMarks(ctx context.Context, committed multiraft.VoterMarks) {
	marks := multiraft.VoterMarks{}
	marks.MergeMarks(committed)
	if configuration := c.GetConfiguration(); configuration.ClusterVersion >= release.VersionKeyUnits {
		var mutex sync.Mutex
		CallNodes(configuration.ListPossibleVoters(), func(voter topology.NodeID) error {
			received, err := c.exchangeVoterMarks(ctx, voter, nil)
			mutex.Lock()
			defer mutex.Unlock()
			marks.MergeMarks(received)
			return err
		})
	}
	c.replicas.ConfirmVoterMarks(marks)
}
