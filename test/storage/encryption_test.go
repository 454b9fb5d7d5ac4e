package storage

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/testutil/disksearch"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDisksRevealNoNameHeaderOrBody(t *testing.T) {
	f := startFixture(t, 0)
	traces := map[string][]byte{"the bucket": []byte(`"` + bucket + `"`), "an access key": []byte(f.GetConfig().Root.AccessKey)}
	for index, size := range []int{100, 30 << 10, 2 << 20} {
		name, caption, tag, body := rand.Text(), rand.Text(), rand.Text(), makeBody(index, size)
		options := minio.PutObjectOptions{UserMetadata: map[string]string{"Caption": caption}, UserTags: map[string]string{"album": tag}}
		require.Value(f.client.PutObject(t.Context(), bucket, name, bytes.NewReader(body), int64(size), options))
		traces["name "+name], traces["header "+caption], traces["tag "+tag] = []byte(name), []byte(caption), []byte(tag)
		traces[fmt.Sprint("body of ", size)] = body[:32]
	}
	searchDisks := func(situation string) {
		directory := f.GetConfig().GetDataDirectory(f.nodes[0])
		stored := require.Value(disksearch.ReadFiles(vfs.Default, filepath.Dir(directory)))
		decrypted := require.Value(disksearch.ReadFiles(require.Value(f.OpenDataFiles(f.nodes[0])), directory))
		for description, data := range traces {
			if paths := stored.FindPaths(data); len(paths) > 0 {
				t.Errorf("%s, %s is in %v", situation, description, paths)
			}
			if !strings.HasPrefix(description, "body") && len(decrypted.FindPaths(data)) == 0 {
				t.Errorf("%s, the search does not find %s even with the master key", situation, description)
			}
		}
	}
	f.WaitUntilDrained()
	searchDisks("after the uploads")
	f.RunCommand("compact")
	searchDisks("after compact")
	if status := f.RunCommand("status"); !strings.Contains(status, "Encryption at rest: on, no plaintext is left\n") {
		t.Errorf("status does not report the encryption:\n%s", status)
	}
	if configuration := f.RunCommand("encryption", "decrypt", "a0", filepath.Join(f.GetConfig().GetDataDirectory(f.nodes[0]), "configuration.json")); !strings.Contains(configuration, `"is_encrypted":true`) {
		t.Errorf("encryption decrypt prints %.100q, expected the control configuration", configuration)
	}
}

// describeFiles returns the modification time and content of everything at or below directory.
func describeFiles(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if descriptions[path] = require.Value(entry.Info()).ModTime().String(); !entry.IsDir() {
			descriptions[path] += string(require.Value(os.ReadFile(path)))
		}
		return err
	}))
	return descriptions
}

func TestStartWithAWrongKeyChangesNoFile(t *testing.T) {
	f := startFixture(t, 0)
	f.stopWithUnshippedObjects()
	file, directory := f.GetConfig(), f.GetConfig().GetDataDirectory(f.nodes[0])
	keyFile, _ := file.FindMasterKeyFile(topology.ClusterA)
	keyID, before := require.Value(keyFile.GetCurrentID()), describeFiles(t, directory)
	expectRefusal := func(configurationPath, expected string) {
		t.Helper()
		_, err := f.TryCommand("server", "--node", "a0", "--config", configurationPath)
		if err == nil || !strings.Contains(err.Error(), "encrypted under master key "+keyID) || !strings.Contains(err.Error(), expected) {
			t.Errorf("the node ended with %v, expected an error with key %s and %q", err, keyID, expected)
		}
		if !maps.Equal(describeFiles(t, directory), before) {
			t.Fatalf("the start that failed with %q has changed a file", expected)
		}
	}
	keyless := *file
	keyless.Path, keyless.MasterKeys, keyless.IsCreatedEncrypted = file.Path+".keyless", nil, false
	require.NoError(t, keyless.Save())
	expectRefusal(keyless.Path, "has no [[master_key]]")
	require.NoError(t, os.Rename(keyFile.Path, keyFile.Path+".original"))
	expectRefusal(file.Path, "no such file")
	f.RunCommand("encryption", "create", "a")
	expectRefusal(file.Path, "does not have master key")

	require.NoError(t, os.Rename(keyFile.Path+".original", keyFile.Path))
	if _, err := f.TryCommand("encryption", "create", "a"); err == nil || require.Value(keyFile.GetCurrentID()) != keyID {
		t.Fatalf("encryption create ended with %v on an existing file, expected a refusal that keeps key %s", err, keyID)
	}
	f.requireUnshippedObjectsDrain()

	f.RequireNoError(f.WipeNode(f.nodes[0]))
	if _, err := f.TryCommand("server", "--node", "a0", "--config", keyless.Path); err == nil || !strings.Contains(err.Error(), "the deployment is encrypted") {
		t.Errorf("an empty node without a master key ended with %v, expected a refusal", err)
	}
}

func TestBacklogFromBeforeARotationDrains(t *testing.T) {
	f := startFixture(t, 0)
	for _, site := range []string{"a", "b"} {
		f.RunCommand("allow-stale-reads", site) // Each node then has an audit outbox under the old key.
	}
	f.stopWithUnshippedObjects()
	f.FailOver(topology.ClusterB)
	for _, site := range []string{"a", "b"} {
		f.RunCommand("encryption", "rotate", site)
	}
	if _, err := f.TryCommand("encryption", "retire", "a"); err == nil || !strings.Contains(err.Error(), "node a0 is unreachable") {
		t.Fatalf("retire ended with %v while cluster a was stopped, expected a refusal", err)
	}
	f.BootCluster(topology.ClusterA)
	for _, site := range []string{"a", "b"} {
		f.WaitUntil("no node needs an earlier key of "+site, func() bool {
			_, err := f.TryCommand("encryption", "retire", site)
			return err == nil
		})
	}
	f.WaitUntil("every file is under a new data key", func() bool { return strings.Contains(f.RunCommand("status"), "no plaintext is left\n") })
	f.StopCluster(topology.ClusterA)
	f.requireUnshippedObjectsDrain()
}
