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

// verify returns nil if the token matches, and fs.ErrNotExist in a new directory or one of an earlier release.
func (t diskToken) verify() error {
	var stored FileID
	if err := atomicfile.ReadJSON(t.fileSystem, t.path, &stored); err != nil {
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

// diskOrigin is what the token shows about the data directory.
type diskOrigin int

const (
	diskOriginal diskOrigin = iota
	diskWithoutToken
	diskRestored
)

// detectDiskOrigin sets n.diskOrigin. The result holds at every start until startTokenReplacement has replaced the token.
func (n *Node) detectDiskOrigin() error {
	token := n.getDiskToken()
	if n.options.IsDiskRestored {
		n.options.Logger.Warn("starting on a restored disk; its replicas wait for their peers", "reason", "--restored")
		n.diskOrigin = diskRestored
		return token.invalidate()
	}
	if err := token.verify(); errors.Is(err, fs.ErrNotExist) {
		n.diskOrigin = diskWithoutToken
	} else if err != nil {
		n.options.Logger.Warn("starting on a restored disk; its replicas wait for their peers", "reason", err)
		n.diskOrigin = diskRestored
	}
	return nil
}

// waitUntilTokenIsReplaceable keeps a missing or mismatched token until the node has learned what its
// disk may have lost of the control state, and until its replicas have logged that they are restored.
func (n *Node) waitUntilTokenIsReplaceable(ctx context.Context) error {
	if n.diskOrigin == diskOriginal {
		return nil
	}
	if err := n.control.WaitForRenewal(ctx); err != nil {
		return err
	}
	return n.host.WaitForSync(ctx)
}

func (n *Node) startTokenReplacement() error {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for stopError := n.waitUntilTokenIsReplaceable(ctx); stopError == nil; stopError = wait.Sleep(ctx, tokenInterval) {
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
