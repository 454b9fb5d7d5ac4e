// Package encryption keeps the files of a node under its current keys. Each new master key, including
// the first, gets a new data key, and the files under earlier ones or in plaintext are then rewritten.
package encryption

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
	"github.com/epochstore/epochstore/internal/storage/masterkey"
)

const (
	// keyCheckInterval is the time in which a node notices a new master key, or the loss of its present one.
	keyCheckInterval = 10 * time.Second
	pollInterval     = time.Second
	// A rewrite copies the whole log and index, so one that leaves a file is repeated after a delay that doubles.
	minRewriteDelay = time.Second
	maxRewriteDelay = time.Hour
)

// State is the progress of a node's encryption.
type State string

// The states, in the order in which a node passes them.
const (
	StateOff        State = ""           // The node has no master key.
	StateWaiting    State = "waiting"    // The cluster version has no encryption.
	StateConverting State = "converting" // New files are encrypted, and plaintext may be left.
	StateRotating   State = "rotating"   // No plaintext is left, but files under an earlier data key may be.
	StateEncrypted  State = "encrypted"
)

// Status describes the encryption of one node.
type Status struct {
	State State `json:"state"`
	// MasterKeyID names the only master key that the node needs to start.
	MasterKeyID string `json:"master_key_id,omitempty"`
	// OutdatedFileCount counts the files in plaintext or under an earlier data key, of which OutdatedPath is one.
	OutdatedFileCount int    `json:"outdated_file_count"`
	OutdatedPath      string `json:"outdated_path,omitempty"`
	KeyError          string `json:"key_error,omitempty"`     // Of the latest check of the master key.
	StoreError        string `json:"store_error,omitempty"`   // Of the latest attempt to store the data keys under a new master key.
	RewriteError      string `json:"rewrite_error,omitempty"` // Of the latest rewrite.
}

// HasNoPlaintext reports whether the node's files hold no plaintext, now or later.
func (s Status) HasNoPlaintext() bool { return s.State == StateRotating || s.State == StateEncrypted }

// Directory is the data directory of a node.
type Directory interface {
	// GetFS returns the file system of the directory.
	GetFS() *encryptedfs.FS
	// GetWrappedKeys returns the stored data keys, or nil.
	GetWrappedKeys() *masterkey.Wrapped
	// StoreKeys replaces the stored data keys durably, and then those of the file system.
	StoreKeys(keys encryptedfs.Keyring, wrapped masterkey.Wrapped) error
	// ListOutdatedFiles returns the files that must be rewritten.
	ListOutdatedFiles() ([]encryptedfs.OutdatedFile, error)
	// SyncRemovals keeps removed files from reappearing after a power loss.
	SyncRemovals() error
}

// Options configures a Service.
type Options struct {
	Directory Directory
	MasterKey masterkey.Provider
	// OutdatedFiles is the result of Directory.ListOutdatedFiles before the node opened any file.
	OutdatedFiles []encryptedfs.OutdatedFile
	// MayEncrypt reports whether the node may give up its rollback to a release without encryption.
	MayEncrypt func() bool
	// RewriteFiles replaces outdated files while the node runs.
	RewriteFiles func(context.Context, []encryptedfs.OutdatedFile) error
	Logger       *slog.Logger
}

// Service follows the master key of one node.
type Service struct {
	options Options
	stop    context.CancelFunc
	running sync.WaitGroup

	rotationCount atomic.Uint64
	onRotation    chan struct{}

	mutex  sync.Mutex
	status Status
}

// Start converts the node's files, and rotates its keys whenever the master key changes.
func Start(options Options) *Service {
	ctx, stop := context.WithCancel(scheduler.WithClass(context.Background(), scheduler.ClassMaintenance))
	s := &Service{options: options, stop: stop, onRotation: make(chan struct{}, 1), status: Status{State: StateWaiting}}
	if wrapped := options.Directory.GetWrappedKeys(); wrapped != nil {
		s.status.State, s.status.MasterKeyID = selectState(options.OutdatedFiles), wrapped.MasterKeyID
		s.status.setOutdatedFiles(options.OutdatedFiles)
	}
	s.running.Go(func() { s.followMasterKey(ctx) })
	s.running.Go(func() { s.runRewrites(ctx) })
	return s
}

// Close interrupts a rewrite and waits for it.
func (s *Service) Close() {
	s.stop()
	s.running.Wait()
}

// GetStatus returns the zero Status if s is nil.
func (s *Service) GetStatus() Status {
	if s == nil {
		return Status{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}

func (s *Service) updateStatus(update func(*Status)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.status)
}

func selectState(outdated []encryptedfs.OutdatedFile) State {
	switch {
	case slices.ContainsFunc(outdated, func(file encryptedfs.OutdatedFile) bool { return file.MayBePlaintext }):
		return StateConverting
	case len(outdated) > 0:
		return StateRotating
	}
	return StateEncrypted
}

func (s *Status) setOutdatedFiles(outdated []encryptedfs.OutdatedFile) {
	if s.OutdatedFileCount, s.OutdatedPath = len(outdated), ""; len(outdated) > 0 {
		s.OutdatedPath = outdated[0].Path
	}
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func (s *Service) followMasterKey(ctx context.Context) {
	for s.GetStatus().State == StateWaiting && !s.options.MayEncrypt() {
		if wait.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
	for stopError := error(nil); stopError == nil; stopError = wait.Sleep(ctx, keyCheckInterval) {
		keys, wrapped, keyError := s.prepareRotation(ctx)
		if keyError != nil && ctx.Err() == nil && s.GetStatus().KeyError == "" {
			s.options.Logger.Error("the master key is unavailable, so the node may be unable to restart", "error", keyError)
		}
		var storeError error
		if wrapped != nil {
			storeError = s.adoptKeys(keys, *wrapped)
		}
		if storeError != nil && s.GetStatus().StoreError == "" {
			s.options.Logger.Warn("the node cannot switch to the new master key until its data directory is writable", "error", storeError)
		}
		s.updateStatus(func(status *Status) {
			status.KeyError, status.StoreError = formatError(keyError), formatError(storeError)
		})
	}
}

// prepareRotation returns new data keys and their wrapped form, which is nil unless the master key has changed.
// It accepts a new master key only from a source that still has the present one. So a key file
// of another site or deployment, installed by mistake, never becomes the only key of the node.
func (s *Service) prepareRotation(ctx context.Context) (keys encryptedfs.Keyring, _ *masterkey.Wrapped, _ error) {
	directory := s.options.Directory
	stored := directory.GetWrappedKeys()
	if stored != nil {
		if _, err := s.options.MasterKey.Unwrap(ctx, *stored); err != nil {
			return keys, nil, err
		}
	}
	keys = directory.GetFS().GetKeys().WithNewKey()
	wrapped, err := s.options.MasterKey.Wrap(ctx, keys.Encode())
	if err != nil || (stored != nil && wrapped.MasterKeyID == stored.MasterKeyID) {
		return keys, nil, err
	}
	if err := VerifyWrappedKeys(ctx, s.options.MasterKey, keys, wrapped); err != nil {
		return keys, nil, err
	}
	return keys, &wrapped, nil
}

func (s *Service) adoptKeys(keys encryptedfs.Keyring, wrapped masterkey.Wrapped) error {
	if err := s.options.Directory.StoreKeys(keys, wrapped); err != nil {
		return err
	}
	s.updateStatus(func(status *Status) {
		s.rotationCount.Add(1)
		if status.MasterKeyID = wrapped.MasterKeyID; status.HasNoPlaintext() {
			status.State = StateRotating
		} else {
			status.State = StateConverting
		}
	})
	s.options.Logger.Info("encrypting new files under a new master key", "master_key_id", wrapped.MasterKeyID)
	wait.Notify(s.onRotation)
	return nil
}

// VerifyWrappedKeys returns an error unless provider turns wrapped back into keys. A token of Vault may permit only encryption.
func VerifyWrappedKeys(ctx context.Context, provider masterkey.Provider, keys encryptedfs.Keyring, wrapped masterkey.Wrapped) error {
	unwrapped, err := provider.Unwrap(ctx, wrapped)
	if err == nil && !slices.Equal(unwrapped, keys.Encode()) {
		err = fmt.Errorf("master key %s decrypts the data keys to other bytes than it has encrypted", wrapped.MasterKeyID)
	}
	return err
}

func (s *Service) runRewrites(ctx context.Context) {
	for delay := minRewriteDelay; ctx.Err() == nil; delay = min(2*delay, maxRewriteDelay) {
		if state := s.GetStatus().State; state == StateConverting || state == StateRotating {
			err := s.rewriteOutdatedFiles(ctx)
			if err != nil && ctx.Err() == nil {
				s.options.Logger.Warn("files remain in plaintext or under an earlier key", "error", err)
			}
			s.updateStatus(func(status *Status) { status.RewriteError = formatError(err) })
		}
		if s.waitForRotation(ctx, delay) {
			delay = minRewriteDelay / 2
		}
	}
}

// waitForRotation returns false after timeout. Meanwhile it notices that something else has removed the outdated files.
func (s *Service) waitForRotation(ctx context.Context, timeout time.Duration) bool {
	for ; timeout > 0; timeout -= keyCheckInterval {
		select {
		case <-ctx.Done():
			return false
		case <-s.onRotation:
			return true
		case <-time.After(min(timeout, keyCheckInterval)):
		}
		if s.GetStatus().OutdatedFileCount > 0 {
			_, _ = s.updateProgress(ctx) // The next rewrite reports the error.
		}
	}
	return false
}

func (s *Service) rewriteOutdatedFiles(ctx context.Context) error {
	outdated, err := s.updateProgress(ctx)
	if err != nil || len(outdated) == 0 {
		return err
	}
	rewriteError := s.options.RewriteFiles(ctx, outdated)
	if outdated, err = s.updateProgress(ctx); err == nil && len(outdated) == 0 {
		return nil
	}
	return errors.Join(rewriteError, err)
}

// updateProgress returns the outdated files. The state advances only after two listings, because one can miss a file that is being renamed.
func (s *Service) updateProgress(ctx context.Context) ([]encryptedfs.OutdatedFile, error) {
	rotationCount, directory := s.rotationCount.Load(), s.options.Directory
	outdated, err := directory.ListOutdatedFiles()
	if err != nil {
		return nil, err
	}
	previous, next := s.GetStatus().State, selectState(outdated)
	if next == StateConverting { // After the conversion, such a file has lost both copies of its header.
		next = previous
	}
	if next != previous {
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
		if outdated, err = directory.ListOutdatedFiles(); err != nil {
			return nil, err
		}
		if err := directory.SyncRemovals(); err != nil {
			return nil, err
		}
	}
	isConfirmed := next != previous && selectState(outdated) == next
	s.updateStatus(func(status *Status) {
		isConfirmed = isConfirmed && rotationCount == s.rotationCount.Load()
		if status.setOutdatedFiles(outdated); isConfirmed {
			status.State, status.RewriteError = next, ""
		}
	})
	if isConfirmed {
		s.options.Logger.Info("encryption has advanced", "state", next)
	}
	return outdated, nil
}
