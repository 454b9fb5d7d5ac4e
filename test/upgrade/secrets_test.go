package upgrade

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/testutil/disksearch"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// findFilesWithText returns the files that contain text, at or below the paths that match pattern.
func findFilesWithText(t *testing.T, pattern, text string) (paths []string) {
	roots, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, root := range roots {
		require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			var content []byte
			if err == nil && entry.Type().IsRegular() {
				content, err = os.ReadFile(path)
			}
			if bytes.Contains(content, []byte(text)) {
				paths = append(paths, path)
			}
			if errors.Is(err, fs.ErrNotExist) { // A running node has removed it.
				return nil
			}
			return err
		}))
	}
	return paths
}

// waitUntilSecretsAreEncrypted checks each node's catalog. Its log keeps old entries until the next erasure.
func waitUntilSecretsAreEncrypted(t *testing.T, cluster *testcluster.Cluster, directory string, keys ...accessKey) {
	catalogs, nodeCount := filepath.Join(directory, "data", "*", "*.json*"), len(cluster.GetConfig().Nodes)
	for _, key := range keys {
		cluster.WaitUntil("every node has access key "+key.ID+" without its secret", func() bool {
			return len(findFilesWithText(t, catalogs, key.ID)) == nodeCount && len(findFilesWithText(t, catalogs, key.Secret)) == 0
		})
	}
}

func TestNoDataDirectoryHoldsASecretKey(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := testcluster.Start(t, devcluster.Options{Directory: directory, NoEncryption: true}) // The search must read the files.
	file, ann := cluster.GetConfig(), accessKey{}
	require.NoError(t, json.Unmarshal([]byte(cluster.RunCommand("user", "create", "ann", "--json")), &ann))
	newRootClient(t, file, clusterB).withKey(ann).requireSuccess(http.MethodGet, "", "")
	waitUntilSecretsAreEncrypted(t, cluster, directory, ann)
	if paths := findFilesWithText(t, directory, ann.Secret); len(paths) > 0 {
		t.Errorf("the secret key of ann is in %v, expected in no file", paths)
	}
	if paths := findFilesWithText(t, directory, file.Root.SecretKey); len(paths) != 1 || paths[0] != file.Path {
		t.Errorf("the secret key of root is in %v, expected only in %s", paths, file.Path)
	}

	cluster.KillNode(topology.NewNodeID(clusterB, 2))
	expectRefusal := func(configurationName, expected string) {
		t.Helper()
		_, err := cluster.TryCommand("server", "--node", "b2", "--config", filepath.Join(directory, configurationName))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the node ended with %v, expected an error with %q", err, expected)
		}
	}
	expectRefusal(config.WitnessFileName, "root.secret_key is missing")
	require.NoError(t, os.Remove(filepath.Join(file.GetCertificateDirectory(), pki.SecretsKeyFile)))
	expectRefusal(config.FileName, pki.SecretsKeyFile)
	other := *file
	other.SecretsKeyID, other.Path = "", filepath.Join(directory, "other.toml")
	require.NoError(t, other.CreateSecretsKey())
	expectRefusal(config.FileName, "but secrets_key_id is "+file.SecretsKeyID)
	expectRefusal("other.toml", "but the deployment uses")
}

// findStoredSecrets returns the files at or below root that hold the secret of one of keys, even in a deleted row.
func findStoredSecrets(t *testing.T, root string, keys ...accessKey) (paths []string) {
	files, err := disksearch.ReadFiles(vfs.Default, root)
	require.NoError(t, err)
	for _, key := range keys {
		paths = append(paths, files.FindPaths([]byte(key.Secret))...)
	}
	return paths
}
