package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func getInodeOnly(path string) (FileID, error) {
	id, err := getFileID(path)
	return FileID{Inode: id.Inode}, err
}

func TestDiskTokenDetectsACopyButNoRename(t *testing.T) {
	for name, getID := range map[string]func(string) (FileID, error){"inode and birth time": getFileID, "no birth time": getInodeOnly} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			getToken := func(directory string) diskToken {
				return diskToken{fileSystem: vfs.Default, path: filepath.Join(root, directory, "token.json"), getFileID: getID}
			}
			requireMatch := func(description string, token diskToken, expected bool) {
				t.Helper()
				if err := token.verify(); (err == nil) != expected {
					t.Fatalf("verify returned %v for %s, expected a match to be %t", err, description, expected)
				}
			}
			require.NoError(t, os.Mkdir(filepath.Join(root, "original"), 0o700))
			if err := getToken("original").verify(); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("verify returned %v for a directory without a token, expected %v", err, fs.ErrNotExist)
			}
			require.NoError(t, getToken("original").replace())
			requireMatch("the original", getToken("original"), true)

			require.NoError(t, os.CopyFS(filepath.Join(root, "copy"), os.DirFS(filepath.Join(root, "original"))))
			requireMatch("a copy", getToken("copy"), false)
			require.NoError(t, os.Rename(filepath.Join(root, "original"), filepath.Join(root, "renamed")))
			token := getToken("renamed")
			requireMatch("a renamed directory", token, true)

			backup := require.Value(os.ReadFile(token.path))
			require.NoError(t, token.replace())
			require.NoError(t, os.WriteFile(token.path, backup, 0o600))
			requireMatch("a token that was overwritten in place", token, false)

			require.NoError(t, token.replace())
			requireMatch("a replaced token", token, true)
			require.NoError(t, token.invalidate())
			requireMatch("an invalidated token", token, false)
		})
	}
}

func TestFileIDOfAReusedInodeDiffersByItsBirthTime(t *testing.T) {
	stored := FileID{Inode: 7, BirthTime: 100}
	for actual, expected := range map[FileID]bool{stored: true, {Inode: 7}: true, {Inode: 7, BirthTime: 101}: false, {Inode: 8, BirthTime: 100}: false} {
		if actual.matches(stored) != expected {
			t.Errorf("matches is %t for %+v and %+v, expected %t", !expected, actual, stored, expected)
		}
	}
}

// A token that stopped matching would make the next start wait for every peer.
func TestDiskTokenMatchesAfterAFailureAtEachStepOfItsReplacement(t *testing.T) {
	token := diskToken{fileSystem: vfs.Default, path: filepath.Join(t.TempDir(), "token.json"), getFileID: getFileID}
	require.NoError(t, token.replace())
	for permittedCount := 0; ; permittedCount++ {
		failing, operationCount := token, 0
		failing.fileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount > permittedCount {
				return syscall.ENOSPC
			}
			return nil
		}))
		replaceError := failing.replace()
		if err := token.verify(); err != nil {
			t.Fatalf("verify returned %v after %d file operations, expected a match", err, permittedCount)
		}
		if replaceError == nil {
			return
		}
	}
}
