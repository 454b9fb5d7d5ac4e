package testcluster

import (
	"context"
	"os"
	"os/exec"
	"testing"
)

// NewBrowserCommand returns a command that runs headless Chromium with a new profile. The
// browser logs to standard error and can reach only 127.0.0.1.
func NewBrowserCommand(ctx context.Context, t testing.TB, arguments ...string) *exec.Cmd {
	flags := []string{
		"--headless", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--enable-logging=stderr",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(),
	}
	if os.Geteuid() == 0 {
		flags = append(flags, "--no-sandbox") // Chromium refuses to start its sandbox as root.
	}
	return exec.CommandContext(ctx, "chromium", append(flags, arguments...)...)
}
