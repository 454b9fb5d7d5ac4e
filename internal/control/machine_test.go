package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// testReplica reloads its state machine from the table after every entry.
type testReplica struct {
	stateMachine
	t     *testing.T
	table *rowstore.Table
}

func newTestReplica(t *testing.T) *testReplica {
	disk, onFatal := vfs.NewMem(), func(err error) { t.Error(err) }
	log, err := segmentlog.Open(segmentlog.Options{FS: disk, Directory: "log", OnFatal: onFatal})
	require.NoError(t, err)
	store, err := rowstore.Open(rowstore.Options{FS: disk, Directory: "rows", Log: log, Logger: slog.New(slog.DiscardHandler), OnFatal: onFatal})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(store.Close(), log.Close())) })
	r := &testReplica{stateMachine: stateMachine{onPublish: func(*Configuration) {}}, t: t, table: store.OpenTable(1)}
	require.NoError(t, r.Load(r.table))
	return r
}

func (r *testReplica) applyEntry(entry LogEntry) RequestOutcome {
	data, err := json.Marshal(entry)
	batch, commands := r.table.NewBatch(), []multiraft.Command{{Data: data}}
	require.NoError(r.t, errors.Join(err, r.Apply(batch, commands), batch.Commit(), r.Load(r.table)))
	outcome, _ := commands[0].Result.(RequestOutcome)
	return outcome
}

func listSeedPages(c *Configuration, attemptID string) (pages []*SeedPage) {
	for page := (CatalogPage{}); page.Configuration == nil; {
		page = c.ReadCatalogPage(page.Next, 1)
		pages = append(pages, &SeedPage{attemptID, page})
	}
	return pages
}

func TestRepeatedSubmissionKeepsItsOutcome(t *testing.T) {
	s, replica := newTestState(t), newTestReplica(t)
	replica.applyEntry(LogEntry{SeedPage: &SeedPage{CatalogPage: s.ReadCatalogPage(CatalogCursor{}, CatalogPageSize)}})
	create := CreateUser{Name: "ann", Key: GenerateAccessKey()}
	for _, step := range []struct {
		requestID string
		command   Command
		isRefused bool
	}{
		{"1", create, false}, {"1", create, false}, {"2", create, true},
		{"3", DeleteUser{Name: "ann"}, false}, {"2", create, true}, {"1", create, false},
	} {
		request, err := NewSubmission(step.requestID, step.command, time.Time{})
		require.NoError(t, err)
		if outcome := replica.applyEntry(LogEntry{Submission: &request}); (outcome.Refusal != nil) != step.isRefused {
			t.Fatalf("%+v has the outcome %+v", step, outcome)
		}
	}
	if c := replica.state.Configuration; c.FindUser("ann") != nil || c.totals.rowCounts[kindAccessKey] != 1 {
		t.Fatal("a repeated submission restored a deleted user")
	}
}

func TestInterleavedSeedAttemptsLeaveTheLastOne(t *testing.T) {
	first, second, replica := newTestState(t), newTestState(t), newTestReplica(t)
	for index := range 3 {
		first.createBucket(fmt.Sprint("first", index))
		second.createBucket(fmt.Sprint("second", index))
	}
	x, y := listSeedPages(first.Configuration, "x"), listSeedPages(second.Configuration, "y")
	for _, page := range []*SeedPage{x[0], x[1], x[2], y[0], y[1], x[3], x[4], y[2], y[3], y[4], x[0]} {
		replica.applyEntry(LogEntry{SeedPage: page})
	}
	requireEqualCatalogs(t, replica.state.Configuration, second.Configuration)
}

func TestUnknownAndMalformedCommandsAreRefused(t *testing.T) {
	s := newTestState(t)
	for name, arguments := range map[string]string{
		"later_command":         `{}`,
		"create_bucket":         `{"Name": 7}`,
		"delete_user":           `{"Name": "ann", "LaterField": true}`,
		"raise_cluster_version": fmt.Sprintf(`{"Version": %d}`, release.MaxClusterVersion+1),
	} {
		if err := s.ValidateSubmission(&Submission{Name: name, Arguments: []byte(arguments)}); !errors.Is(err, ErrInvalid) {
			t.Errorf("validateSubmission of %s %s returned %v, expected ErrInvalid", name, arguments, err)
		}
	}
	s.expectResult(FinishRebuild{}, ErrInvalid)
	s.expectResult(RecoverBuckets{Buckets: []*Bucket{nil}}, ErrInvalid)
}

func TestOnlyTopologyChangesInvalidateAPlan(t *testing.T) {
	s := newTestState(t)
	plan := FinishMove{Revision: s.Revision, Cluster: a}
	s.createBucket("photos")
	s.expectResult(plan, nil)
	s.expectResult(plan, ErrConflict)
}
