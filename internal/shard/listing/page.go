package listing

import (
	"slices"
)

// minNodePageSize is added to a node's expected share of a page, to absorb the
// variance of the hash.
const minNodePageSize = 16

// ComputeNodeLimit returns the Query.Limit of a first round for a node that leads ledCount of shardCount shards.
func ComputeNodeLimit(limit, ledCount, shardCount int) int {
	return min(limit, limit*ledCount*5/(shardCount*4)+minNodePageSize)
}

// Page is the result of CollectPage.
type Page struct {
	Entries     []Entry
	IsTruncated bool
	Revision    uint64 // The highest catalog revision that any shard has seen.
}

// Round holds the answers to one query, which together cover every shard.
type Round struct {
	Pages    []NodePage
	Revision uint64 // As in Page.
}

// CollectPage returns the first query.Limit entries over all shards.
//
// The first round asks each leader node for a little more than its share of the
// page. Another round, for all that is missing, follows only if a node's
// entries end before the page does.
func CollectPage(query Query, collectRound func(query Query, isFirstRound bool) (Round, error)) (Page, error) {
	var page Page
	limit := query.Limit
	for isFirstRound := true; ; isFirstRound = false {
		query.Limit = limit + 1 - len(page.Entries) // One more entry shows whether the page is truncated.
		round, err := collectRound(query, isFirstRound)
		if err != nil {
			return Page{}, err
		}
		entries, hasMore := mergePages(round.Pages)
		page.Entries = slices.Grow(page.Entries, len(entries))
		for _, entry := range entries {
			if entry.IsDeleted {
				query.From = entry.Position.Name
			} else {
				page.Entries, query.After = append(page.Entries, *entry), entry.Position
			}
		}
		page.Revision = max(page.Revision, round.Revision)
		if len(page.Entries) > limit {
			page.Entries, page.IsTruncated = page.Entries[:limit], true
		}
		if page.IsTruncated || !hasMore {
			return page, nil
		}
	}
}

// mergePages returns the sorted union of pages, up to the first position
// after which some node has more entries.
func mergePages(pages []NodePage) (entries []*Entry, hasMore bool) {
	var bound Position
	entryCount := 0
	for _, page := range pages {
		entryCount += len(page.Entries)
	}
	entries = make([]*Entry, 0, entryCount)
	for _, page := range pages {
		for index := range page.Entries {
			entries = append(entries, &page.Entries[index])
		}
		if page.HasMore {
			if last := page.Entries[len(page.Entries)-1].Position; !hasMore || last.Compare(bound) < 0 {
				bound, hasMore = last, true
			}
		}
	}
	if hasMore {
		entries = slices.DeleteFunc(entries, func(entry *Entry) bool { return entry.Position.Compare(bound) > 0 })
	}
	slices.SortFunc(entries, func(x, y *Entry) int { return x.Position.Compare(y.Position) })
	return slices.CompactFunc(entries, func(x, y *Entry) bool { return x.Position.Compare(y.Position) == 0 }), hasMore
}
