package shardrpc

import (
	"strings"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// cursor iterates over one shard's entries under the prefix of a query. Its
// methods return nil at the end or after an error, which close reports.
type cursor interface {
	seek(name string) *ListEntry // To the first entry whose name is at or above name.
	next() *ListEntry
	close() error
}

// mergeCursors returns the first query.Limit entries of the union of cursors,
// with names rolled up into common prefixes, and whether more follow. It seeks
// past a common prefix, so its cost follows the page and not the bucket.
func mergeCursors(cursors []cursor, query *ListQuery) (entries []ListEntry, hasMore bool) {
	heads := make([]*ListEntry, len(cursors))
	for index, source := range cursors {
		heads[index] = source.seek(max(query.Prefix, query.After.Name))
	}
	for {
		lowest := -1 // A node leads few shards, so a linear search is faster than a heap.
		for index, head := range heads {
			if head != nil && (lowest < 0 || head.Position.Compare(heads[lowest].Position) < 0) {
				lowest = index
			}
		}
		if lowest < 0 {
			return entries, false
		}
		entry := *heads[lowest]
		if prefix, found := findCommonPrefix(entry.Position.Name, query); found {
			entry = ListEntry{Position: ListPosition{Name: prefix}, IsPrefix: true}
		}
		if entry.Position.Compare(query.After) > 0 {
			if len(entries) == query.Limit {
				return entries, true
			}
			entries = append(entries, entry)
		}
		if !entry.IsPrefix {
			heads[lowest] = cursors[lowest].next()
			continue
		}
		for index, head := range heads {
			if head != nil && strings.HasPrefix(head.Position.Name, entry.Position.Name) {
				heads[index] = seekPastPrefix(cursors[index], entry.Position.Name)
			}
		}
	}
}

// findCommonPrefix returns name up to and including the first delimiter after the prefix.
func findCommonPrefix(name string, query *ListQuery) (string, bool) {
	index := strings.Index(name[len(query.Prefix):], query.Delimiter)
	if query.Delimiter == "" || index < 0 {
		return "", false
	}
	return name[:len(query.Prefix)+index+len(query.Delimiter)], true
}

func seekPastPrefix(source cursor, prefix string) *ListEntry {
	for end := len(prefix) - 1; end >= 0; end-- {
		if prefix[end] != 0xff {
			return source.seek(prefix[:end] + string([]byte{prefix[end] + 1}))
		}
	}
	return nil
}

func openCursor(replica *shard.Shard, query *ListQuery) (cursor, error) {
	if query.IsUploads {
		return &uploadCursor{shard: replica, query: query}, nil
	}
	objects, err := replica.NewCursor(query.Bucket, query.Prefix)
	return objectCursor{objects}, err
}

type objectCursor struct {
	objects *shard.Cursor
}

func (c objectCursor) seek(name string) *ListEntry { return c.makeEntry(c.objects.Seek(name)) }
func (c objectCursor) next() *ListEntry            { return c.makeEntry(c.objects.Next()) }
func (c objectCursor) close() error                { return c.objects.Close() }

func (c objectCursor) makeEntry(isValid bool) *ListEntry {
	if !isValid {
		return nil
	}
	record := c.objects.Record
	return &ListEntry{
		Position: ListPosition{Name: c.objects.Name},
		Size:     record.Content.Size,
		ETag:     record.Content.GetETag(),
		Time:     record.Headers.ModifiedAt,
		Owner:    record.Content.Owner,
	}
}

// uploadCursor buffers the uploads of one name at a time.
type uploadCursor struct {
	shard   *shard.Shard
	query   *ListQuery
	uploads []ListEntry // The current entry is the first.
	err     error
}

func (c *uploadCursor) seek(name string) *ListEntry {
	c.uploads = nil
	c.err = c.shard.ScanUploads(object.Key{Bucket: c.query.Bucket, Name: name}, func(upload *shard.Upload) bool {
		switch {
		case upload.Key.Bucket != c.query.Bucket:
			return false
		case upload.Key.Name < name: // The row key of a shorter name can follow name, because the ID ends it.
			return true
		case !strings.HasPrefix(upload.Key.Name, c.query.Prefix), len(c.uploads) > 0 && upload.Key.Name != c.uploads[0].Position.Name:
			return false
		}
		position := ListPosition{Name: upload.Key.Name, Upload: &upload.ID}
		c.uploads = append(c.uploads, ListEntry{Position: position, Time: upload.CreatedAt, Owner: upload.Record.Content.Owner})
		return true
	})
	if c.err != nil || len(c.uploads) == 0 {
		return nil
	}
	return &c.uploads[0]
}

func (c *uploadCursor) next() *ListEntry {
	if len(c.uploads) == 1 {
		return c.seek(c.uploads[0].Position.Name + "\x00")
	}
	c.uploads = c.uploads[1:]
	return &c.uploads[0]
}

func (c *uploadCursor) close() error { return c.err }
