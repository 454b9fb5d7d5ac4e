package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/topology"
)

// recentRequestCount is the number of applied submissions that are remembered
// to recognize a repetition. Repetitions end with the submitter's timeout.
const recentRequestCount = 1024

// logEntry is one command of the control group's log. One field is set.
type logEntry struct {
	// Seed starts the state of a new group, and is ignored afterwards.
	Seed       *Configuration                      `json:"seed,omitempty"`
	Submission *submission                         `json:"submission,omitempty"`
	Marks      map[topology.NodeID]multiraft.Marks `json:"marks,omitempty"`
	Backlogs   *Backlogs                           `json:"backlogs,omitempty"`
}

// requestOutcome is the remembered result of a submission.
type requestOutcome struct {
	RequestID string           `json:"request_id"`
	Refusal   *transport.Error `json:"refusal,omitempty"`
}

// machineState is the replicated state. It is immutable once published.
type machineState struct {
	configuration  *Configuration // Nil until the group is seeded.
	recentRequests []requestOutcome
	// marks holds the log positions that each node has reported as durable.
	marks    map[topology.NodeID]multiraft.Marks
	backlogs Backlogs
}

// The keys of the rows that hold the fields of machineState, as JSON.
const (
	configurationKey = "configuration"
	requestsKey      = "requests"
	marksKey         = "marks"
	backlogsKey      = "backlogs"
)

// stateMachine is a replica of the control state.
type stateMachine struct {
	state     machineState
	published atomic.Pointer[machineState]
	onPublish func(*Configuration) // Must not block.
}

func (m *stateMachine) Load(table *rowstore.Table) error {
	m.state = machineState{}
	for key, field := range m.state.getFields() {
		row, found, err := table.Get([]byte(key))
		if err == nil && found {
			err = json.Unmarshal(row.Value, field)
		}
		if err != nil {
			return fmt.Errorf("load control row %q: %w", key, err)
		}
	}
	m.Publish()
	return nil
}

func (s *machineState) getFields() map[string]any {
	return map[string]any{configurationKey: &s.configuration, requestsKey: &s.recentRequests, marksKey: &s.marks, backlogsKey: &s.backlogs}
}

// Apply sets the Result of each submission to its requestOutcome.
func (m *stateMachine) Apply(batch *rowstore.Batch, commands []multiraft.Command) error {
	changedKeys := map[string]bool{}
	for index := range commands {
		var entry logEntry
		if err := json.Unmarshal(commands[index].Data, &entry); err != nil {
			return fmt.Errorf("decode control entry: %w", err)
		}
		switch {
		case entry.Seed != nil && m.state.configuration == nil:
			m.state.configuration = entry.Seed
			changedKeys[configurationKey] = true
		case entry.Submission != nil:
			command, err := entry.Submission.decodeCommand()
			if err != nil {
				return err
			}
			commands[index].Result = m.state.applyOnce(entry.Submission, command)
			changedKeys[configurationKey], changedKeys[requestsKey] = true, true
		case entry.Marks != nil:
			m.state.mergeMarks(entry.Marks)
			changedKeys[marksKey] = true
		case entry.Backlogs != nil:
			m.state.backlogs = *entry.Backlogs
			changedKeys[backlogsKey] = true
		}
	}
	for key, field := range m.state.getFields() {
		if !changedKeys[key] {
			continue
		}
		value, err := json.Marshal(field)
		if err != nil {
			return fmt.Errorf("encode control row %q: %w", key, err)
		}
		batch.Set([]byte(key), value, rowstore.Body{})
	}
	return nil
}

func (m *stateMachine) Publish() {
	m.published.Store(new(m.state))
	if m.state.configuration != nil {
		m.onPublish(m.state.configuration)
	}
}

// applyOnce applies command, or repeats the outcome of its earlier submission.
func (s *machineState) applyOnce(request *submission, command Command) requestOutcome {
	for _, outcome := range s.recentRequests {
		if outcome.RequestID == request.RequestID {
			return outcome
		}
	}
	outcome := requestOutcome{RequestID: request.RequestID}
	if next, err := s.configuration.Apply(command, request.Time); err == nil {
		s.configuration = next
	} else {
		outcome.Refusal = &transport.Error{Message: err.Error()}
		if cause, found := errors.AsType[*transport.Error](err); found {
			outcome.Refusal.Code = cause.Code
		}
	}
	kept := s.recentRequests[max(0, len(s.recentRequests)+1-recentRequestCount):]
	s.recentRequests = slices.Concat(kept, []requestOutcome{outcome})
	return outcome
}

func (s *machineState) mergeMarks(reported map[topology.NodeID]multiraft.Marks) {
	merged := map[topology.NodeID]multiraft.Marks{}
	maps.Copy(merged, s.marks)
	for node, marks := range reported {
		merged[node] = multiraft.Marks{}
		merged[node].Merge(s.marks[node])
		merged[node].Merge(marks)
	}
	s.marks = merged
}
