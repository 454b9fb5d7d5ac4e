package main

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/epochstore/epochstore/internal/feed"
)

// printedEvent is one line of "epochstore changes".
type printedEvent struct {
	*feed.Event
	Cursor string `json:"cursor,omitempty"` // See checkpoint.delegateCursor.
}

// checkpoint keeps the cursor file behind every event that has not taken effect.
type checkpoint struct {
	path       string   // Empty without --cursor-file.
	isPiped    bool     // An event has taken effect only once the consumer has stored its cursor.
	outputFile *os.File // Nil unless the events go to a regular file.
	delegated  string   // The last cursor that the consumer must store.
}

func newCheckpoint(path string, output io.Writer) (*checkpoint, error) {
	c := &checkpoint{path: path}
	if file, isFile := output.(*os.File); isFile && path != "" {
		information, err := file.Stat()
		if err != nil {
			return nil, fmt.Errorf("inspect standard output: %w", err)
		}
		if c.isPiped = information.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0; information.Mode().IsRegular() {
			c.outputFile = file
		}
	}
	return c, nil
}

// delegateCursor returns the cursor to print with the last event of a page, or "" if the command stores it.
func (c *checkpoint) delegateCursor(cursor string) string {
	if c.isPiped {
		c.delegated = cursor
	}
	return c.delegated
}

// saveInventoryStart stores the cursor from which the first page of an inventory repeats. nextCursor follows that page.
// A new inventory would not report the deletion of a key that the consumer has applied from it.
func (c *checkpoint) saveInventoryStart(nextCursor string) error {
	if c.path == "" || nextCursor == "" {
		return nil
	}
	cursor, err := feed.ParseCursor(nextCursor)
	if err != nil {
		return err
	}
	cursor.Inventory = feed.InventoryCursor{RemainingCount: len(cursor.Shards)}
	return saveCursor(c.path, cursor.String())
}

// advanceTo stores cursor if every event before it has taken effect.
func (c *checkpoint) advanceTo(cursor string) error {
	if c.delegated != "" {
		// A file that cannot be read holds no acknowledgement.
		if stored, _ := os.ReadFile(c.path); strings.TrimSpace(string(stored)) != c.delegated {
			return nil
		}
		c.delegated = ""
	}
	if c.outputFile != nil {
		if err := c.outputFile.Sync(); err != nil {
			return err
		}
	}
	return saveCursor(c.path, cursor)
}
