package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
)

const (
	tokenFile     = replicaDirectory + "/token.json"
	tokenInterval = 10 * time.Second
)

// FileID identifies a file on its file system. A rename keeps it, and a copy gets another.
type FileID struct {
	Inode     uint64 `json:"inode"`
	BirthTime int64  `json:"birth_time,omitempty"` // In Unix nanoseconds, or zero if the file system has none.
}

func (f FileID) matches(other FileID) bool {
	isBirthTimeKnown := f.BirthTime != 0 && other.BirthTime != 0
	return f.Inode == other.Inode && (!isBirthTimeKnown || f.BirthTime == other.BirthTime)
}

// diskToken is a file that holds its own FileID, so that a data directory which was restored from files
// has a token that does not match. A restore that overwrites files in place keeps their IDs, so the token
// is replaced by a new file at each start and every tokenInterval. A block snapshot copies the ID, and passes.
type diskToken struct {
	fileSystem vfs.FS
	path       string
	getFileID  func(path string) (FileID, error)
}

func (n *Node) getDiskToken() diskToken {
	return diskToken{fileSystem: n.options.FS, path: n.options.FS.PathJoin(n.directory, tokenFile), getFileID: n.options.GetFileID}
}

// verify returns nil if the token matches, or if there is none, as in a new directory or one of an earlier release.
func (t diskToken) verify() error {
	var stored FileID
	if err := atomicfile.ReadJSON(t.fileSystem, t.path, &stored); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	actual, err := t.getFileID(t.path)
	if err == nil && !actual.matches(stored) {
		return fmt.Errorf("%s has the file ID %+v, expected %+v", t.path, actual, stored)
	}
	return err
}

// invalidate makes verify fail until the next replace. It needs no data block.
func (t diskToken) invalidate() error { return atomicfile.Write(t.fileSystem, t.path, nil) }

// replace writes a matching token to a new file. After an error or a crash, the previous token or the new one remains.
func (t diskToken) replace() error {
	return atomicfile.WriteGenerated(t.fileSystem, t.path, func(temporaryPath string) ([]byte, error) {
		id, err := t.getFileID(temporaryPath)
		if err != nil {
			return nil, err
		}
		return atomicfile.EncodeJSON(id)
	})
}

// detectRestoredDisk reports whether the replicas may be a copy. The result holds at every start until startTokenReplacement has run.
func (n *Node) detectRestoredDisk() (bool, error) {
	token := n.getDiskToken()
	if n.options.IsDiskRestored {
		n.options.Logger.Warn("starting on a restored disk; its replicas wait for their peers", "reason", "--restored")
		return true, token.invalidate()
	}
	mismatch := token.verify()
	if mismatch != nil {
		n.options.Logger.Warn("starting on a restored disk; its replicas wait for their peers", "reason", mismatch)
	}
	return mismatch != nil, nil
}

func (n *Node) startTokenReplacement() error {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		// A token that does not match must remain until the replicas have logged that they are restored.
		for stopError := n.host.WaitForSync(ctx); stopError == nil; stopError = wait.Sleep(ctx, tokenInterval) {
			if err := n.getDiskToken().replace(); err != nil {
				n.options.Logger.Warn("the disk token was not replaced", "error", err)
			}
		}
	})
	n.stopLater(func() {
		cancel()
		running.Wait()
	})
	return nil
}
