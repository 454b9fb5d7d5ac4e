package shardrpc

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// sliceCursor iterates over sorted names and counts its steps.
type sliceCursor struct {
	names     []string
	index     int
	stepCount *int
}

func (c *sliceCursor) seek(name string) *ListEntry {
	c.index, _ = slices.BinarySearch(c.names, name)
	return c.getEntry()
}

func (c *sliceCursor) next() *ListEntry {
	c.index++
	return c.getEntry()
}

func (c *sliceCursor) close() error { return nil }

func (c *sliceCursor) getEntry() *ListEntry {
	if *c.stepCount++; c.index >= len(c.names) {
		return nil
	}
	return &ListEntry{Position: ListPosition{Name: c.names[c.index]}}
}

func listNaively(names []string, query *ListQuery) (listed []string) {
	for _, name := range names {
		if before, _, found := strings.Cut(name[len(query.Prefix):], query.Delimiter); found && query.Delimiter != "" {
			name = query.Prefix + before + query.Delimiter
		}
		if name > query.After.Name {
			listed = append(listed, name)
		}
	}
	return slices.Compact(listed)
}

func getNames(entries []*ListEntry) (names []string) {
	for _, entry := range entries {
		names = append(names, entry.Position.Name)
	}
	return names
}

func TestMergedPagesEqualNaiveListing(t *testing.T) {
	const nodeCount, shardsPerNode = 3, 2
	drawText := func(t *rapid.T, maxLength int) string {
		return string(rapid.SliceOfN(rapid.SampledFrom([]byte("ab/\x00\xff")), 0, maxLength).Draw(t, "text"))
	}
	rapid.Check(t, func(t *rapid.T) {
		query := &ListQuery{Prefix: drawText(t, 1), Delimiter: drawText(t, 2), After: ListPosition{Name: drawText(t, 3)}, Limit: rapid.IntRange(1, 12).Draw(t, "limit")}
		var names []string
		for range rapid.IntRange(0, 60).Draw(t, "nameCount") {
			names = append(names, query.Prefix+drawText(t, 4))
		}
		slices.Sort(names)
		names = slices.Compact(names)

		stepCount := 0
		cursors := make([]cursor, nodeCount*shardsPerNode)
		for index := range cursors {
			cursors[index] = &sliceCursor{stepCount: &stepCount}
		}
		for _, name := range names {
			owner := rapid.SampledFrom(cursors).Draw(t, "shard").(*sliceCursor)
			owner.names = append(owner.names, name)
		}
		var replies []nodePage
		for nodeCursors := range slices.Chunk(cursors, shardsPerNode) {
			var reply nodePage
			reply.Entries, reply.HasMore = mergeCursors(nodeCursors, query)
			replies = append(replies, reply)
		}

		entries, hasMore := mergePages(replies)
		actual, expected := getNames(entries), listNaively(names, query)
		if hasMore && len(actual) >= query.Limit && len(actual) < len(expected) {
			expected = expected[:len(actual)]
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("listed %q with hasMore %t, expected %q", actual, hasMore, expected)
		}
		if limit := len(cursors) * (query.Limit + 3); stepCount > limit {
			t.Fatalf("a page of %d entries took %d cursor steps, expected at most %d", query.Limit, stepCount, limit)
		}
	})
}
