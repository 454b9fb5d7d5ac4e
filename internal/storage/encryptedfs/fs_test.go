package encryptedfs

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/retryfs"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

const testPath = "/file"

func newTestFS() (*FS, *vfs.MemFS) {
	storage := vfs.NewMem()
	return New(storage, Keyring{}.WithNewKey()), storage
}

func makeContent(length int) []byte {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestStoredBytesFollowTheDocumentedFormat(t *testing.T) {
	files, storage := newTestFS()
	content := makeContent(1000)
	require.NoError(t, atomicfile.Write(files, testPath, content))
	stored, keys := require.Value(atomicfile.Read(storage, testPath)), files.GetKeys().Encode()
	if string(stored[:16]) != "epochenc"+string(keys[:8]) || !bytes.Equal(stored[:4096], stored[4096:8192]) {
		t.Fatalf("the file starts with %q, expected two copies of a header with key %x", stored[:52], keys[:8])
	}
	fileKey := require.Value(hkdf.Expand(sha256.New, keys[8:], "epochstore file key "+string(stored[16:48]), 32))
	cipher.NewCTR(require.Value(aes.NewCipher(fileKey)), make([]byte, 16)).XORKeyStream(stored[8192:], stored[8192:])
	if !bytes.Equal(stored[8192:], content) {
		t.Error("the content is not AES-256-CTR under the derived key")
	}
}

// shortWriteFS stores only half of every other write, and reports ENOSPC.
type shortWriteFS struct{ vfs.FS }

type shortWriteFile struct {
	vfs.File
	isFull bool
}

func (f shortWriteFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := f.FS.Create(path, category)
	return &shortWriteFile{File: created}, err
}

func (f *shortWriteFile) Write(data []byte) (int, error) {
	if f.isFull = !f.isFull; f.isFull {
		return require.Value(f.File.Write(data[:len(data)/2])), syscall.ENOSPC
	}
	return f.File.Write(data)
}

func TestContentSurvivesAnySplitOfWritesAndReads(t *testing.T) {
	content, random := makeContent(2*writeBufferSize+77), rand.New(rand.NewPCG(1, 0))
	for name, storage := range map[string]vfs.FS{"memory": vfs.NewMem(), "short writes": shortWriteFS{vfs.NewMem()}} {
		files := New(storage, Keyring{}.WithNewKey())
		output := require.Value(retryfs.FS{FS: files, ShouldRetry: func(time.Duration) bool { return true }}.Create(testPath, ""))
		for _, part := range [][]byte{content[:5], content[5:21], content[21:]} {
			require.Value(output.Write(part))
		}
		input := require.Value(files.Open(testPath))
		if size := require.Value(files.Stat(testPath)).Size(); size != int64(len(content)) || require.Value(input.Stat()).Size() != size {
			t.Errorf("%s: the size is %d, expected %d", name, size, len(content))
		}
		if !bytes.Equal(require.Value(io.ReadAll(iotest.HalfReader(input))), content) {
			t.Errorf("%s: a sequential read returns other bytes", name)
		}
		for range 200 {
			offset, data := random.IntN(len(content)), make([]byte, random.IntN(5000))
			length, err := input.ReadAt(data, int64(offset))
			if expected := content[offset:min(offset+len(data), len(content))]; !bytes.Equal(data[:length], expected) || (length < len(data)) != errors.Is(err, io.EOF) {
				t.Fatalf("%s: ReadAt of %d bytes at %d returns %d wrong bytes or error %v", name, len(data), offset, length, err)
			}
		}
	}
}

func TestKeystreamIsNeverReused(t *testing.T) {
	files, storage := newTestFS()
	expectWrite := func(description string, opened vfs.File, offset int64, expected error) {
		t.Helper()
		if _, err := opened.WriteAt(make([]byte, 100), offset); !errors.Is(err, expected) {
			t.Errorf("%s: error = %v, expected %v", description, err, expected)
		}
	}
	created := require.Value(files.OpenReadWrite(testPath, ""))
	expectWrite("the first write", created, 0, nil)
	expectWrite("an overwrite", created, 99, ErrNotAppendable)
	expectWrite("an overwrite through another handle", require.Value(files.OpenReadWrite(testPath, "")), 99, ErrNotAppendable)
	expectWrite("an append through another handle", require.Value(files.OpenReadWrite(testPath, "")), 100, nil)
	expectWrite("an append after a restart", require.Value(New(storage, files.GetKeys()).OpenReadWrite(testPath, "")), 200, ErrNotAppendable)

	first := require.Value(atomicfile.Read(storage, testPath))
	require.NoError(t, atomicfile.Write(files, testPath, make([]byte, 200)))
	expectWrite("an append to a replaced file", require.Value(files.OpenReadWrite(testPath, "")), 200, ErrNotAppendable)
	if second := require.Value(atomicfile.Read(storage, testPath)); bytes.Equal(first[ContentOffset:][:16], second[ContentOffset:][:16]) {
		t.Error("two files at one path have the same keystream")
	}
	require.NoError(t, atomicfile.Write(storage, testPath, make([]byte, 200)))
	expectWrite("an append to a plaintext file", require.Value(files.OpenReadWrite(testPath, "")), 200, ErrNotAppendable)
}

func TestFilesOfEveryKeyAreReadableAndListed(t *testing.T) {
	storage, content := vfs.NewMem(), makeContent(3*pageSize)
	files, firstKeys := New(storage, Keyring{}), Keyring{}.WithNewKey()
	require.NoError(t, atomicfile.Write(files, "/plaintext", content))
	openedEarly := require.Value(files.Create("/first", ""))
	files.SetKeys(firstKeys)
	require.Value(openedEarly.Write(content))
	files.SetKeys(firstKeys.WithNewKey())
	require.NoError(t, atomicfile.Write(files, "/second", content))
	require.NoError(t, atomicfile.Write(files, "/empty", nil))
	for _, path := range []string{"/plaintext", "/first", "/second"} {
		if !bytes.Equal(require.Value(atomicfile.Read(files, path)), content) {
			t.Errorf("%s has other content", path)
		}
	}
	excludeNone := func(string) bool { return false }
	outdated, err := files.ListOutdatedFiles("/", excludeNone)
	if expected := []OutdatedFile{{"/first", false}, {"/plaintext", true}}; err != nil || !slices.Equal(outdated, expected) {
		t.Errorf("ListOutdatedFiles = %v, %v; expected %v", outdated, err, expected)
	}

	earlier := New(storage, firstKeys)
	_, openError := earlier.Open("/second")
	if _, err := earlier.ListOutdatedFiles("/", excludeNone); !errors.Is(err, ErrUnknownKey) || !errors.Is(openError, ErrUnknownKey) {
		t.Errorf("without the second key, the listing fails with %v and Open with %v, expected ErrUnknownKey", err, openError)
	}
}

func TestHeaderInTheContentOfAPlaintextFileIsIgnored(t *testing.T) {
	files, storage := newTestFS()
	content := append(makeContent(pageSize), newHeader(Keyring{}.WithNewKey()).encodePages()...)
	require.NoError(t, atomicfile.Write(storage, testPath, content))
	if read, err := atomicfile.Read(files, testPath); err != nil || !bytes.Equal(read, content) {
		t.Errorf("read %d bytes with error %v, expected the %d stored ones", len(read), err, len(content))
	}
}

func BenchmarkCipher(b *testing.B) {
	for name, length := range map[string]int{"256B": 256, "4KiB": 4 << 10, "256KiB": 256 << 10} {
		b.Run(name, func(b *testing.B) {
			fileCipher, data := require.Value(newCipher(makeContent(keySize), nonce{})), makeContent(length)
			b.SetBytes(int64(length))
			for b.Loop() {
				fileCipher.XORKeyStreamAt(data, data, 7)
			}
		})
	}
}
