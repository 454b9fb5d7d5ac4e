package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func requireEqualCatalogs(t rapid.TB, actual, expected *Configuration) {
	t.Helper()
	x, y := actual.indexes[indexSecondaryKeys].Items(), expected.indexes[indexSecondaryKeys].Items()
	if !reflect.DeepEqual(x, y) || actual.totals != expected.totals || actual.CatalogRevision != expected.CatalogRevision {
		t.Fatalf("the catalog has revision %d and totals %+v, expected the rows of revision %d with totals %+v",
			actual.CatalogRevision, actual.totals, expected.CatalogRevision, expected.totals)
	}
}

func makeCORSRules(size int) []CORSRule { return []CORSRule{{ID: strings.Repeat("x", size)}} }

// drawHistory returns consecutive Configurations. Some have forgotten their tombstones, as after a restart.
func drawHistory(t *rapid.T, settingsSize int) []*Configuration {
	s := newTestState(t)
	s.createBucket("first")
	history := []*Configuration{s.Configuration}
	for range rapid.IntRange(1, 25).Draw(t, "changeCount") {
		next := *history[len(history)-1]
		next.Revision++
		switch name := fmt.Sprint(rapid.IntRange(0, 5).Draw(t, "name")); rapid.IntRange(0, 5).Draw(t, "change") {
		case 5:
			next.Catalog = NewCatalog()
			next.putRows(history[len(history)-1].indexes[indexSecondaryKeys].Items()...)
			next.historyStart = next.CatalogRevision
		case 1, 3:
			next.changeCatalog(newTombstone(kindBucket, name))
		default:
			next.changeCatalog(newBucketRow(Bucket{Name: name, CORS: makeCORSRules(settingsSize + len(history))}))
		}
		history = append(history, &next)
	}
	return history
}

func TestPagesOfChangingSourcesAddUpToTheLastSource(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := drawHistory(t, 0)
		for known := range history {
			transfer := NewCatalogTransfer(history[known])
			var fetched *Configuration
			source := known
			for fetched == nil {
				source = min(source+rapid.IntRange(0, 4).Draw(t, "changesBetweenPages"), len(history)-1)
				var page CatalogPage
				encoded, err := json.Marshal(history[source].ReadCatalogPage(transfer.Cursor, 1))
				require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &page)))
				fetched, err = transfer.AddPage(page)
				require.NoError(t, err)
			}
			requireEqualCatalogs(t, fetched, history[source])
		}
	})
}

func TestNodeFetchesOnlyChangesUntilTheirTombstonesAreCollected(t *testing.T) {
	s := newTestState(t)
	s.createBucket("kept")
	s.createBucket("deleted")
	cursor := NewCatalogTransfer(s.Configuration).Cursor
	s.changeCatalog(newTombstone(kindBucket, "deleted"))
	if page := s.ReadCatalogPage(cursor, CatalogPageSize); page.IsRestart || len(page.Rows) != 1 {
		t.Errorf("the page has IsRestart %t and %d rows, expected one tombstone", page.IsRestart, len(page.Rows))
	}
	for index := range maxCatalogTombstones {
		s.changeCatalog(newTombstone(kindBucket, fmt.Sprint(index)))
	}
	if page := s.ReadCatalogPage(cursor, CatalogPageSize); !page.IsRestart || len(page.Rows) != 3 {
		t.Errorf("the page has IsRestart %t and %d rows, expected a restart with 3", page.IsRestart, len(page.Rows))
	}
}

func TestInterruptedSaveLeavesTheOldOrTheNewConfiguration(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := drawHistory(t, rapid.SampledFrom([]int{0, 0, 0, 0, 0, 0, 0, 200 << 10}).Draw(t, "settingsSize"))
		disk := vfs.NewCrashableMem()
		require.NoError(t, (&ConfigurationStore{fileStore: fileStore{disk, "/"}}).SaveConfiguration(history[0]))
		remainingOperations := rapid.IntRange(10, 300).Draw(t, "operationsBeforeCrash")
		store := ConfigurationStore{fileStore: fileStore{errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingOperations--; remainingOperations < 0 {
				return errorfs.ErrInjected
			}
			return nil
		})), "/"}}
		_, err := store.LoadConfiguration()
		attempted := 0
		for err == nil && attempted+1 < len(history) {
			attempted++
			err = store.SaveConfiguration(history[attempted])
		}
		survivor := disk
		if rapid.Bool().Draw(t, "isPowerLoss") {
			survivor = disk.CrashClone(vfs.CrashCloneCfg{})
		}
		loaded, loadErr := (&ConfigurationStore{fileStore: fileStore{survivor, "/"}}).LoadConfiguration()
		require.NoError(t, loadErr)
		if err != nil && loaded.Revision < history[attempted].Revision {
			attempted--
		}
		requireEqualCatalogs(t, loaded, history[attempted])
	})
}

func TestCorruptCatalogFileIsDetected(t *testing.T) {
	s, store := newTestState(t), ConfigurationStore{fileStore: fileStore{vfs.NewMem(), "/"}}
	s.createBucket("photos")
	require.NoError(t, store.SaveConfiguration(s.Configuration))
	path := store.getPath(store.saved.CatalogFile.getPartName(0))
	content, err := atomicfile.Read(store.fileSystem, path)
	require.NoError(t, errors.Join(err, atomicfile.Write(store.fileSystem, path, []byte(strings.Replace(string(content), "photos", "phot0s", 1)))))
	if _, err := store.LoadConfiguration(); !errors.Is(err, ErrDamagedCatalog) || !strings.Contains(err.Error(), "CRC") {
		t.Errorf("loadConfiguration returned %v, expected a CRC mismatch", err)
	}
}

// newLargeState has count buckets and count users.
func newLargeState(t rapid.TB, count int) *testState {
	s := newTestState(t)
	var rows []catalogRow
	for index := range count {
		name := fmt.Sprint("name", index)
		rows = append(rows, newBucketRow(Bucket{Name: name, Owner: deriveUserID(name)}))
		if index > 0 {
			rows = append(rows, newUserRow(User{ID: deriveUserID(name), Name: name}))
		}
	}
	s.changeCatalog(rows...)
	return s
}

func TestCountLimits(t *testing.T) {
	for version, limit := range map[release.ClusterVersion]int{release.VersionInitial: 10_000, release.MinClusterVersion: 150_000} {
		s := newLargeState(t, limit-1)
		s.ClusterVersion = version
		s.expectResult(CreateBucket{Name: "excess", Owner: s.createBucket("last").Owner}, ErrTooManyBuckets)
		s.expectResult(CreateUser{Name: "last", Key: GenerateAccessKey()}, nil)
		s.expectResult(CreateUser{Name: "excess", Key: GenerateAccessKey()}, ErrInvalid)
	}
}

func TestLargeSettingsNeverTakeAnotherBucketsAllowance(t *testing.T) {
	s := newTestState(t)
	large, small := s.createBucket("large").GetReference(), s.createBucket("small").GetReference()
	require.NoError(t, SetBucketCORS{large, makeCORSRules(MaxExcessSettingsSize)}.apply(s.Configuration, time.Time{}))
	s.expectResult(SetBucketCORS{small, makeCORSRules(2 * BucketSettingsAllowance)}, ErrInvalid)
	s.expectResult(SetBucketCORS{small, makeCORSRules(BucketSettingsAllowance / 2)}, nil)
	s.expectResult(SetBucketCORS{Bucket: large}, nil)
	s.expectResult(SetBucketCORS{small, makeCORSRules(2 * BucketSettingsAllowance)}, nil)
}

func BenchmarkCreateBucket(b *testing.B) {
	for _, count := range []int{10, MaxBucketCount - 1} {
		b.Run(fmt.Sprint("buckets=", count), func(b *testing.B) {
			s := newLargeState(b, count)
			command := CreateBucket{Name: "photos", Owner: s.FindUser(RootUserName).ID}
			for b.Loop() {
				_, err := s.Apply(command, time.Time{})
				require.NoError(b, err)
			}
		})
	}
}

func BenchmarkLoadCatalog(b *testing.B) {
	files := fileStore{vfs.NewMem(), "/"}
	require.NoError(b, (&ConfigurationStore{fileStore: files}).SaveConfiguration(newLargeState(b, 100_000).Configuration))
	for b.Loop() {
		_, err := (&ConfigurationStore{fileStore: files}).LoadConfiguration()
		require.NoError(b, err)
	}
}
