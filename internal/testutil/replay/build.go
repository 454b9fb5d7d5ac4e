// Package replay runs tests on a deterministic Go runtime, so that a test in a testing/synctest bubble
// repeats its run: the order of goroutines, every random number and every timer. Outside a bubble, tests
// run as usual, except that subtests run one at a time. One processor cannot show a data race.
package replay

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Binary is the tests of one package, built with the deterministic runtime.
type Binary struct {
	packageDirectory string
	scratchDirectory string
}

func (b Binary) getPath() string { return filepath.Join(b.scratchDirectory, "replay.test") }

// Build compiles the tests in packageDirectory into scratchDirectory, which the caller removes.
// replacements maps the absolute paths of source files to those of their substitutes.
func Build(ctx context.Context, packageDirectory, scratchDirectory string, replacements map[string]string) (Binary, error) {
	binary := Binary{packageDirectory, scratchDirectory}
	overlay, err := writeRuntimeFiles(ctx, scratchDirectory)
	if err != nil {
		return binary, err
	}
	maps.Copy(overlay, replacements)
	encoded, err := json.Marshal(map[string]any{"Replace": overlay})
	if err != nil {
		return binary, err
	}
	overlayPath := filepath.Join(scratchDirectory, "overlay.json")
	if err := os.WriteFile(overlayPath, encoded, 0o600); err != nil {
		return binary, err
	}
	command := newIdleCommand(ctx, "go", "test", "-c", "-vet=off", "-ldflags=-w", "-overlay", overlayPath, "-o", binary.getPath(), ".")
	command.Dir = packageDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return binary, fmt.Errorf("build the tests in %s: %w\n%s", packageDirectory, err, output)
	}
	return binary, nil
}

// newIdleCommand returns a command with the lowest priority. Its result does not depend on its speed, unlike that of a test on real processes.
func newIdleCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "nice", append([]string{"-n", "19"}, arguments...)...)
}

// writeRuntimeFiles writes the results of runtimeEdits to directory, and returns their paths by those of the originals.
func writeRuntimeFiles(ctx context.Context, directory string) (map[string]string, error) {
	goRoot, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return nil, fmt.Errorf("go env GOROOT: %w", err)
	}
	overlay := map[string]string{}
	for name, edits := range runtimeEdits {
		path := filepath.Join(strings.TrimSpace(string(goRoot)), "src", name)
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		source := string(content)
		for _, edit := range edits {
			if !strings.Contains(source, edit.original) {
				return nil, fmt.Errorf("%s does not contain %q; adapt runtimeEdits to this release of Go", path, edit.original)
			}
			source = strings.ReplaceAll(source, edit.original, edit.replacement)
		}
		overlay[path] = filepath.Join(directory, strings.ReplaceAll(name, "/", "_"))
		if err := os.WriteFile(overlay[path], []byte(source), 0o600); err != nil {
			return nil, err
		}
	}
	return overlay, nil
}
