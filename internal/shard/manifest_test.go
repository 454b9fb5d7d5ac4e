package shard

import (
	"errors"
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestTrimmedManifestReplacesTheOriginalAndEndsWithItsPack(t *testing.T) {
	p := newTestPacker(t)
	p.put(testKey, "body")
	commit, relocation := p.planRelocation()
	commit.BodyCount, commit.Manifest.Key = 2, pack.Key{1}
	p.run(commit)
	p.run(relocation)
	p.run(&ReleasePacks{Numbers: []uint64{relocation.Pack}})
	listUsages := func() (usages []*PackUsage) {
		p.requireCountersMatchRows()
		require.NoError(t, p.ScanPackUsages(0, func(usage *PackUsage) bool {
			usages = append(usages, usage)
			return true
		}))
		return usages
	}
	trimManifest := func() {
		var manifest Manifest
		manifest.Add(MakeObjectBodyKey(testKey))
		holder, extents := p.writePack(manifest)
		update := &UpdateManifests{Updates: []ManifestUpdate{{Pack: relocation.Pack, ListedCount: 1, Trimmed: extents[0]}}}
		if !p.run(update).(PackResult).IsRefused {
			t.Fatal("a manifest in an uncommitted pack was accepted")
		}
		p.run(holder)
		p.run(update)
		p.run(&ReleasePacks{Numbers: []uint64{extents[0].Pack}})
	}
	if !listUsages()[0].IsManifestOutdated() {
		t.Fatal("a manifest of 2 bodies is not outdated with 1 reference")
	}

	trimManifest()
	trimManifest()
	usages := listUsages()
	if len(usages) != 2 || usages[0].IsManifestOutdated() || usages[0].Manifest.Key != (pack.Key{}) {
		t.Fatalf("the first of %d packs is %+v, expected 2 packs and a current manifest without the original's key", len(usages), usages[0])
	}
	if keys, err := p.ReadManifest(t.Context(), usages[0]); err != nil || fmt.Sprint(keys) != fmt.Sprint([]BodyKey{MakeObjectBodyKey(testKey)}) {
		t.Fatalf("ReadManifest = %q, %v, expected the row of %v", keys, err, testKey)
	}

	p.run(&UpdateManifests{Updates: []ManifestUpdate{{Pack: relocation.Pack, IsLost: true}}})
	if _, err := p.ReadManifest(t.Context(), usages[0]); !errors.Is(err, ErrManifestLost) || len(listUsages()) != 1 {
		t.Fatalf("ReadManifest returned %v with %d packs, expected ErrManifestLost and 1 pack", err, len(listUsages()))
	}

	trimManifest()
	p.write(&Write{Operation: OperationDelete})
	if count := len(listUsages()); count != 0 {
		t.Errorf("%d packs remain after the delete, expected none", count)
	}
}
