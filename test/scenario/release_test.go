//go:build long

package scenario

import (
	"strings"
	"testing"
)

// The demo sizes itself to GOMAXPROCS, which is limited here to leave cores to the other tests.
func TestDemoRunsFromArchiveAndFromClone(t *testing.T) {
	s := newShell(t)
	version := s.runLine(`platform=$(go env GOOS)/$(go env GOARCH)
		OUTPUT_DIRECTORY="$D/archive" ../../scripts/release.sh 9.9.9 "$platform"
		cd "$D/archive"
		sha256sum --check epochstore-9.9.9.sha256
		tar -xzf epochstore-9.9.9-*.tar.gz --strip-components 1
		test -f deploy/epochstore@.service -a -f docs/deployment.md
		./epochstore --version`)
	if !strings.HasSuffix(version, "epochstore version 9.9.9\n") {
		t.Errorf("the output of the installation does not end with its version:\n%s", version)
	}
	t.Log(s.runLine(`cd "$D/archive"; GOMAXPROCS=4 ./epochstore demo`))

	t.Log(s.runLine(`git clone --quiet "file://$(cd ../.. && pwd)" "$D/clone"
		cd "$D/clone"
		GOMAXPROCS=4 go run ./cmd/epochstore demo`))
	t.Log(s.runLine(`GOBIN="$D/installed" go -C "$D/clone" install ./cmd/epochstore
		rm -rf "$D/clone"
		cd "$D/installed"
		GOMAXPROCS=4 ./epochstore demo`))
}
