package upgrade

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

// writeArchive stores the content of directory at path, as a tar archive compressed with zstd.
func writeArchive(t *testing.T, path, directory string) {
	var compressed bytes.Buffer
	compressor, err := zstd.NewWriter(&compressed, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	require.NoError(t, err)
	archive := tar.NewWriter(compressor)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), compressor.Close()))
	require.NoError(t, os.WriteFile(path, compressed.Bytes(), 0o644))
}

// extractArchive reverses writeArchive. The zeros at the end of a log segment take no disk space.
func extractArchive(t *testing.T, path, directory string) {
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	decompressor, err := zstd.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	defer decompressor.Close()
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return
		}
		require.NoError(t, err)
		outputPath := filepath.Join(directory, header.Name)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(outputPath, 0o700))
			continue
		}
		content := make([]byte, header.Size)
		_, err = io.ReadFull(archive, content)
		require.NoError(t, errors.Join(err, os.WriteFile(outputPath, bytes.TrimRight(content, "\x00"), 0o600), os.Truncate(outputPath, header.Size)))
	}
}
