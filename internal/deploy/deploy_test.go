package deploy

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

const exampleDirectory = "../../deploy"

var updatesExamples = flag.Bool("update", false, "rewrite the examples in deploy/")

// generateFiles writes the files of a deployment on the example hosts to directory.
func generateFiles(t *testing.T, options config.CreateOptions, directory string) (err error) {
	t.Helper()
	options.Directory = t.TempDir()
	if options.Nodes, err = config.LoadHosts(filepath.Join(exampleDirectory, "hosts.txt")); err != nil {
		t.Fatal(err)
	}
	file, err := config.Create(options)
	if err != nil {
		t.Fatal(err)
	}
	return WriteFiles(file, directory)
}

func readFile(t *testing.T, directory, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestExamplesAreGenerated(t *testing.T) {
	directory := t.TempDir()
	if err := generateFiles(t, config.CreateOptions{HTTPS: true, Domain: "s3.example.com"}, directory); err != nil {
		t.Fatal(err)
	}
	// haproxyScriptName has no example, which would repeat its template.
	for _, name := range []string{HAProxyFileName, "epochstore@.service", "epochstore-witness@.service"} {
		generated := readFile(t, directory, name)
		if *updatesExamples {
			require.NoError(t, os.WriteFile(filepath.Join(exampleDirectory, name), []byte(generated), 0o600))
		}
		if generated != readFile(t, exampleDirectory, name) {
			t.Errorf("deploy/%s differs from the generated file; run go test ./internal/deploy -update", name)
		}
	}
}

func TestUnitsMayWriteConfiguredDirectories(t *testing.T) {
	directory := t.TempDir()
	if err := generateFiles(t, config.CreateOptions{DataDirectory: "/mnt/100% full", AccessLogDirectory: "logs", PackDirectories: []string{"/srv/disks/1", "/disk2"}}, directory); err != nil {
		t.Fatal(err)
	}
	text := readFile(t, directory, "epochstore@.service")
	for _, expected := range []string{`ReadWritePaths="-/mnt/100%% full/%i"`, `ReadWritePaths="-/etc/epochstore/logs/%i"`, `"-/srv/disks"`, `"-/disk2"`} {
		if !strings.Contains(text, expected) {
			t.Errorf("the unit lacks %s:\n%s", expected, text)
		}
	}
	if err := generateFiles(t, config.CreateOptions{DataDirectory: "/mnt/a\nUser=root"}, directory); err == nil {
		t.Error("a directory with a line break was accepted")
	}
}
