package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// LogEntry is one command of the control group's log. One field is set.
type LogEntry struct {
	// SeedPage, or Seed in format 1, starts the state of a new group, and is ignored afterwards.
	SeedPage   *SeedPage      `json:"seed_page,omitempty"`
	Seed       *Configuration `json:"seed,omitempty"`
	Submission *Submission    `json:"submission,omitempty"`
	Watermarks NodeWatermarks `json:"marks,omitempty"`
	Backlogs   *Backlogs      `json:"backlogs,omitempty"`
}

// MachineState is the replicated state. It is immutable once published.
type MachineState struct {
	Configuration *Configuration // Nil until the group is seeded.
	seedAttemptID string
	Watermarks    NodeWatermarks
	backlogs      Backlogs
}

// The keys of the rows that hold the fields of MachineState, as JSON.
const (
	configurationKey = "configuration"
	seedAttemptKey   = "seed_attempt"
	watermarksKey    = "marks"
	backlogsKey      = "backlogs"
)

// stateMachine is a replica of the control state.
type stateMachine struct {
	state     MachineState
	published atomic.Pointer[MachineState]
	onPublish func(*Configuration) // Must not block.

	requests    *requestLog
	seedCatalog *Catalog // The table's rows, until the group has a Configuration.
	// hasFormatOne is set while the catalog is stored inside the Configuration, and not as rows.
	hasFormatOne bool
}

// NewStateMachine returns an empty replica, which passes each applied Configuration to onPublish.
func NewStateMachine(onPublish func(*Configuration)) multiraft.StateMachine {
	machine := &stateMachine{onPublish: onPublish}
	machine.published.Store(new(MachineState))
	return machine
}

func (m *stateMachine) Load(table *rowstore.Table) (err error) {
	m.state, m.hasFormatOne = MachineState{}, false
	if m.requests, err = loadRequestLog(table); err != nil {
		return err
	}
	if m.seedCatalog, err = loadCatalogRows(table); err != nil {
		return err
	}
	for key, field := range m.state.getFields() {
		row, found, err := table.Get([]byte(key))
		if err == nil && found {
			err = json.Unmarshal(row.Value, field)
		}
		if err != nil {
			return fmt.Errorf("load control row %q: %w", key, err)
		}
	}
	if m.state.Configuration != nil {
		m.setLoadedConfiguration(m.state.Configuration)
	}
	m.Publish()
	return nil
}

// setLoadedConfiguration makes a decoded Configuration the state, with seedCatalog unless it has format 1.
func (m *stateMachine) setLoadedConfiguration(configuration *Configuration) {
	if m.hasFormatOne = configuration.Catalog != nil; !m.hasFormatOne {
		configuration.Catalog = m.seedCatalog
		configuration.historyStart = configuration.CatalogRevision
	}
	m.state.Configuration, m.seedCatalog = configuration, nil
}

func (s *MachineState) getFields() map[string]any {
	return map[string]any{configurationKey: &s.Configuration, seedAttemptKey: &s.seedAttemptID, watermarksKey: &s.Watermarks, backlogsKey: &s.backlogs}
}

// Apply sets the Result of each submission to its RequestOutcome.
func (m *stateMachine) Apply(batch *rowstore.Batch, commands []multiraft.Command) (err error) {
	changedKeys := map[string]bool{}
	for index := range commands {
		var entry LogEntry
		if err := json.Unmarshal(commands[index].Data, &entry); err != nil {
			return fmt.Errorf("decode control entry: %w", err)
		}
		switch {
		case entry.Seed != nil && m.state.Configuration == nil:
			m.setLoadedConfiguration(entry.Seed)
			changedKeys[configurationKey] = true
		case entry.SeedPage != nil && m.state.Configuration == nil:
			if err := m.applySeedPage(batch, entry.SeedPage); err != nil {
				return err
			}
			changedKeys[configurationKey], changedKeys[seedAttemptKey] = true, true
		case entry.Submission != nil:
			if commands[index].Result, err = m.applyOnce(batch, entry.Submission, commands[index].Term); err != nil {
				return err
			}
			changedKeys[configurationKey] = true
		case entry.Watermarks != nil:
			m.state.Watermarks = m.state.Watermarks.MergeWatermarks(entry.Watermarks)
			changedKeys[watermarksKey] = true
		case entry.Backlogs != nil:
			m.state.backlogs = *entry.Backlogs
			changedKeys[backlogsKey] = true
		}
	}
	for key, field := range m.state.getFields() {
		if !changedKeys[key] {
			continue
		}
		if err := setRow(batch, key, field); err != nil {
			return err
		}
	}
	if m.hasFormatOne && changedKeys[configurationKey] {
		m.hasFormatOne = false
		return writeCatalogRows(batch, m.state.Configuration.iterateChanges(rowPosition{}))
	}
	return nil
}

func (m *stateMachine) Publish() {
	m.published.Store(new(m.state))
	if m.state.Configuration != nil {
		m.onPublish(m.state.Configuration)
	}
}

// applyOnce applies request, or repeats the outcome of its earlier submission.
func (m *stateMachine) applyOnce(batch *rowstore.Batch, request *Submission, term uint64) (RequestOutcome, error) {
	if outcome, found := m.requests.outcomes[request.RequestID]; found {
		return outcome, nil
	}
	command, err := request.decodeCommand()
	if err != nil {
		return RequestOutcome{}, err
	}
	next, refusal := m.state.Configuration.applyAudited(request, command)
	if next != nil {
		if m.state.Configuration.ClusterVersion >= release.VersionSettledKeys {
			next.recordTerm(term)
		}
		err = writeCatalogRows(batch, next.iterateChanges(rowPosition{Revision: m.state.Configuration.CatalogRevision + 1}))
		m.state.Configuration = next
	}
	outcome := newRequestOutcome(request.RequestID, refusal)
	return outcome, errors.Join(err, m.requests.addOutcome(batch, outcome))
}

// GetState returns what a replica of the control group has applied.
func GetState(group *multiraft.Group) *MachineState {
	return group.GetStateMachine().(*stateMachine).published.Load()
}
