package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
)

// followWait bounds how long a node that has lost its role keeps a follower waiting.
const followWait = 5 * time.Second

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes BUCKET",
		Short: "Print the change feed of a bucket",
		Long: `Print the events of a bucket's change feed, one JSON object per line, including those of a drain.
Enable the feed with "epochstore bucket set BUCKET --feed on".

The cursor after the last event goes to standard error, or to --cursor-file. It stays valid
across failovers. After one, some events may repeat.

Only the program behind a pipe knows what it has applied, so it updates --cursor-file itself:
once it has applied an event with the member "cursor", it writes that value to the file.`,
		Example: "  epochstore changes photos --follow --cursor-file photos.cursor",
		Args:    cobra.ExactArgs(1),
	}
	var query admin.ChangesQuery
	flags := command.Flags()
	flags.StringVar(&query.Cursor, "cursor", "", "continue after this `cursor`")
	flags.StringVar(&query.Start, "start", "", "without a cursor, start at this `position`: oldest (the default), now or inventory")
	flags.StringVar(&query.Partition, "partition", "", "without a cursor, read only part `INDEX/COUNT` of the shards")
	flags.StringVar(&query.Prefix, "prefix", "", "print only keys with this `prefix`")
	cursorPath := flags.String("cursor-file", "", "continue from the cursor in this `file` if it exists, and update it after each page that is not piped")
	isFollowing := flags.BoolP("follow", "f", false, "wait for further events")
	command.MarkFlagsMutuallyExclusive("cursor", "cursor-file")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		if query.Bucket = arguments[0]; *isFollowing {
			query.Wait = followWait
		}
		if stored, err := os.ReadFile(*cursorPath); err == nil {
			if query.Cursor = strings.TrimSpace(string(stored)); query.Cursor == "" && (query.Start != "" || query.Partition != "") {
				return fmt.Errorf("--cursor-file %s is empty, as after an interrupted write; remove it to start again", *cursorPath)
			}
			query.Start, query.Partition = "", ""
		} else if *cursorPath != "" && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		cursor, err := printChanges(command.Context(), client, query, command.OutOrStdout(), *cursorPath)
		if *cursorPath == "" && cursor != "" {
			command.PrintErrln("cursor:", cursor)
		}
		if *isFollowing && command.Context().Err() != nil {
			return nil
		}
		return err
	})
	return command
}

// printChanges returns the cursor after the printed events, also with an error.
func printChanges(ctx context.Context, client *admin.Client, query admin.ChangesQuery, writer io.Writer, cursorPath string) (cursor string, err error) {
	output := bufio.NewWriter(writer)
	encoder := json.NewEncoder(output)
	checkpoint, err := newCheckpoint(cursorPath, writer)
	if err != nil {
		return "", err
	}
	if query.Start == "now" && cursorPath != "" {
		// A restart without a cursor would skip every event before it, so the start is stored before any is printed.
		response, err := client.ReadChanges(ctx, admin.ChangesQuery{Bucket: query.Bucket, Start: query.Start, Partition: query.Partition, Prefix: query.Prefix})
		if err != nil {
			return "", fmt.Errorf("read the changes of bucket %q: %w", query.Bucket, err)
		}
		if err := saveCursor(cursorPath, response.Cursor); err != nil {
			return "", err
		}
		query.Cursor, query.Start, query.Partition = response.Cursor, "", ""
	}
	for {
		response, err := client.ReadChanges(ctx, query)
		if err != nil {
			return cursor, fmt.Errorf("read the changes of bucket %q: %w", query.Bucket, err)
		}
		if query.Start == "inventory" {
			if err := checkpoint.saveInventoryStart(response.Cursor); err != nil {
				return cursor, err
			}
		}
		for index := range response.Events {
			line := printedEvent{Event: &response.Events[index]}
			if index == len(response.Events)-1 {
				line.Cursor = checkpoint.delegateCursor(response.Cursor)
			}
			_ = encoder.Encode(line) // Flush returns the error.
		}
		if err := output.Flush(); err != nil {
			return cursor, err
		}
		cursor = response.Cursor
		if err := checkpoint.advanceTo(cursor); err != nil || cursor == "" || (query.Wait == 0 && !response.IsTruncated) {
			return cursor, err
		}
		query.Cursor, query.Start, query.Partition = cursor, "", ""
	}
}

// saveCursor does nothing if path or cursor is empty.
func saveCursor(path, cursor string) error {
	if path == "" || cursor == "" {
		return nil
	}
	return atomicfile.Write(vfs.Default, path, []byte(cursor+"\n"))
}

func newInventoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inventory BUCKET",
		Short: "Print every version of a bucket with its tags, ACL and replication status",
		Long: `Print every version and delete marker of a bucket, one JSON object per line, in no order.
The shards are read in parallel, and not at one moment.

If the bucket has a change feed, a cursor goes to standard error, or to --cursor-file.
"epochstore changes" continues from it with every change that the inventory may lack.`,
		Args: cobra.ExactArgs(1),
	}
	prefix := command.Flags().String("prefix", "", "print only keys with this `prefix`")
	cursorPath := command.Flags().String("cursor-file", "", "write the cursor to this `file`")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		output := bufio.NewWriter(command.OutOrStdout())
		encoder := json.NewEncoder(output)
		cursor, err := client.ReadInventory(command.Context(), arguments[0], *prefix, func(event *feed.Event) error { return encoder.Encode(event) })
		switch err := errors.Join(err, output.Flush()); {
		case err != nil:
			return fmt.Errorf("read the inventory of bucket %q: %w", arguments[0], err)
		case cursor == "" && *cursorPath != "":
			return fmt.Errorf("bucket %q has no change feed, so there is no cursor for --cursor-file", arguments[0])
		case cursor != "" && *cursorPath == "":
			command.PrintErrln("cursor:", cursor)
		}
		return saveCursor(*cursorPath, cursor)
	})
	return command
}

// startFeed waits until the primary's shards record the changes of bucket.
func startFeed(ctx context.Context, file *config.File, bucket string) error {
	client, err := admin.Dial(file)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := client.StartFeed(ctx, bucket); err != nil {
		return fmt.Errorf("the feed of bucket %q is enabled, but some shard may not record changes yet: %w", bucket, err)
	}
	return nil
}
