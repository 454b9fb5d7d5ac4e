package workload

import (
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	maxAttemptCount = 100
	retryInterval   = 100 * time.Millisecond
)

// ReadFinalState reads every key that was ever written, on both clusters. Call it
// after all writes have ended and both backlogs are empty. A read that gets no
// answer is repeated on the next node.
func (d *Driver) ReadFinalState(ctx context.Context, concurrency int) error {
	registers := d.findWrittenRegisters()
	return RunClosedLoop(ctx, concurrency, EnumerateKeys(0, len(registers)), func(request Request) error {
		return d.readFinalKey(ctx, request.Key, registers[request.Key])
	})
}

// findWrittenRegisters returns, by key, the content register if any write was
// sent, and the other registers for which a write sent a value other than zero.
func (d *Driver) findWrittenRegisters() []object.Registers {
	var registers []object.Registers
	for operation := range d.history.All() {
		if !operation.Kind.IsWrite() {
			continue
		}
		for int(operation.Key) >= len(registers) {
			registers = append(registers, 0)
		}
		registers[operation.Key] |= object.ContentRegister
		for index, value := range operation.Values {
			if value != 0 {
				registers[operation.Key] |= 1 << index
			}
		}
	}
	return registers
}

// readFinalKey uses one Get for the body, the headers and all four versions, and
// reads tags and ACL only if some write could have left a value other than zero there.
func (d *Driver) readFinalKey(ctx context.Context, key uint32, registers object.Registers) error {
	kinds := [object.RegisterCount]history.Kind{history.Get, history.Head, history.GetTags, history.GetACL}
	for _, cluster := range topology.Clusters {
		unread := registers
		for index, kind := range kinds {
			if !unread.Has(1 << index) {
				continue
			}
			read, err := d.ExecuteUntilAnswered(ctx, Request{Kind: kind, Key: key, Cluster: cluster, Node: int(key), IsFinal: true})
			if err != nil {
				return err
			}
			if read.Outcome == history.NotFound {
				break
			}
			unread &^= read.Observed
		}
	}
	return nil
}

// ExecuteUntilAnswered repeats request, as a new operation on the next node, until it gets an answer.
// A final read must be answered by its own cluster, which forwards requests just after a switchover.
func (d *Driver) ExecuteUntilAnswered(ctx context.Context, request Request) (history.Operation, error) {
	for attempt := 1; ctx.Err() == nil; attempt++ {
		operation := d.Execute(request)
		if operation.Outcome.IsAnswer() && (!request.IsFinal || operation.Cluster == request.Cluster) {
			return operation, nil
		}
		if attempt == maxAttemptCount {
			return history.Operation{}, fmt.Errorf("request got no answer in %d attempts: %s", attempt, operation.String())
		}
		request.Node, request.bypassesRouter = int(operation.Node)+1, true
		time.Sleep(retryInterval)
	}
	return history.Operation{}, ctx.Err()
}
