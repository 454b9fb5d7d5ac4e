package scenario

import (
	"bufio"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

const loadEnvironment = `eval "$(epochstore dev env --dir "$D")"; `

// shell runs command lines as a user types them, with $D set to a directory whose name needs quoting.
type shell struct {
	t         *testing.T
	directory string
}

func newShell(t *testing.T) shell {
	t.Parallel()
	return shell{t, filepath.Join(t.TempDir(), "user's cluster")}
}

func (s shell) newCommand(line string) *exec.Cmd {
	command := exec.Command("sh", "-ec", line)
	command.Env = append(os.Environ(), "D="+s.directory, devcluster.NominalDisksVariable+"=1",
		"PATH="+filepath.Dir(testcluster.GetBinary(s.t))+string(os.PathListSeparator)+os.Getenv("PATH"))
	return command
}

func (s shell) runLine(line string) string {
	s.t.Helper()
	output, err := s.newCommand(line).CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s: %v\n%s", line, err, output)
	}
	return string(output)
}

func (s shell) requireFailure(line, expected string) {
	s.t.Helper()
	if output, err := s.newCommand(line).CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
		s.t.Errorf("%s: error %v, output %q; expected a failure with %q", line, err, output, expected)
	}
}

func (s shell) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(testcluster.Timeout); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("timeout after %v while waiting until %s", testcluster.Timeout, description)
		}
	}
}

// startLine starts line, which must exec its command, and waits for an output line that contains marker.
func (s shell) startLine(line, marker string) *exec.Cmd {
	s.t.Helper()
	command := s.newCommand(line)
	pipe, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	var output strings.Builder
	for scanner := bufio.NewScanner(pipe); scanner.Scan(); output.WriteString(scanner.Text() + "\n") {
		if strings.Contains(scanner.Text(), marker) {
			go func() { _, _ = io.Copy(io.Discard, pipe) }()
			return command
		}
	}
	s.t.Fatalf("%s ended without printing %q:\n%s", line, marker, &output)
	return nil
}

// stopClusterAtExit runs dev down when the test ends, even if the test process is killed.
func (s shell) stopClusterAtExit() {
	command := s.newCommand(`read -r _ || epochstore dev down --dir "$D"`)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	pipe, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() {
		if err := errors.Join(pipe.Close(), command.Wait()); err != nil {
			s.t.Error(err)
		}
	})
}

// countProcesses returns the number of processes whose arguments name the directory.
func (s shell) countProcesses() int {
	return strings.Count(s.runLine("ps -A -ww -o args="), s.directory)
}

// reserveBasePort keeps other tests off a cluster's ports between dev down and the next dev up.
func reserveBasePort(t *testing.T, nodeCount int) string {
	reservation, err := devcluster.ReserveFreePorts(nodeCount + 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reservation.Close() })
	return strconv.Itoa(reservation.Addr().(*net.TCPAddr).Port + 1)
}

func TestDevCommandsRunFailoverAndKeepData(t *testing.T) {
	s := newShell(t)
	s.requireFailure(`epochstore dev up --dir "$D" --nodes 2 --detach`, "node count is 2")
	s.stopClusterAtExit()
	s.runLine(`epochstore dev up --dir "$D" --nodes 3 --https --manual-failover --detach --base-port ` + reserveBasePort(t, 3))
	if count := s.countProcesses(); count != 8 {
		t.Errorf("%d processes run, expected 6 nodes, the witness and the supervisor", count)
	}
	s.requireFailure(`epochstore dev up --dir "$D" --detach`, "already running")
	s.requireFailure(`epochstore dev fault --dir "$D" kill-node a 3`, "expected 0 to 2")
	s.requireFailure(`epochstore dev fault --dir "$D" stop-cluster c`, `site "c"`)
	s.requireFailure(`epochstore dev fault --dir "$D" no-such-fault`, "unknown command")

	file, err := config.Load(s.runLine(loadEnvironment + `printf %s "$EPOCHSTORE_CONFIG"`))
	if err != nil {
		t.Fatal(err)
	}
	client := testcluster.NewClient(t, file, s.runLine(loadEnvironment+`printf %s "$AWS_ENDPOINT_URL"`))
	if err := client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}); err != nil {
		t.Fatal(err)
	}
	uploadEmptyObject := func(key string) {
		if _, err := client.PutObject(t.Context(), bucket, key, strings.NewReader(""), 0, minio.PutObjectOptions{}); err != nil {
			t.Fatal(err)
		}
	}
	uploadEmptyObject("on a")
	s.runLine(loadEnvironment + `epochstore dev fault --dir "$D" isolate-cluster a
		epochstore dev fault --dir "$D" set-clock-offset b -240
		epochstore failover --to b`)
	uploadEmptyObject("on b")
	s.runLine(`epochstore dev fault --dir "$D" pause-node a 1; epochstore dev down --dir "$D"`)
	if count := s.countProcesses(); count != 0 {
		t.Errorf("%d processes remain after dev down", count)
	}
	s.requireFailure(`epochstore dev fault --dir "$D" cut-link`, "not running")
	s.requireFailure(`epochstore dev up --dir "$D" --nodes 4`, "other settings")

	s.runLine(`epochstore dev up --dir "$D" --detach`)
	stored, err := client.StatObject(t.Context(), bucket, "on b", minio.StatObjectOptions{})
	if err != nil || time.Since(stored.LastModified) < 240*time.Second {
		t.Errorf("after a restart, the object has Last-Modified %v and error %v; expected the clock of b", stored.LastModified, err)
	}
}

func TestDevClusterRestartsAfterMembershipChanges(t *testing.T) {
	s := newShell(t)
	s.stopClusterAtExit()
	s.runLine(`epochstore dev up --dir "$D" --nodes 4 --shards 1 --detach --base-port ` + reserveBasePort(t, 4))
	s.runLine(loadEnvironment + `epochstore node remove a3
		epochstore dev fault --dir "$D" kill-node b 3
		epochstore node create --succeed b3
		epochstore dev fault --dir "$D" start-node b 4
		epochstore node replace b3 b4
		epochstore dev down --dir "$D"`)

	// Any other exit status would make a service manager restart the node without end.
	if output := s.runLine(loadEnvironment + `epochstore server --node a3`); !strings.Contains(output, "was removed") {
		t.Errorf("the removed node printed %q, expected the reason for its exit", output)
	}
	s.runLine(`epochstore dev up --dir "$D" --detach; ` + loadEnvironment + `epochstore verify`)
}

func TestNoProcessOutlivesSupervisor(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			s := newShell(t)
			supervisor := s.startLine(`exec epochstore dev up --dir "$D" --nodes 3`, "Ctrl-C")
			// The supervisor prints the marker before it accepts faults.
			s.waitUntil("dev fault succeeds", func() bool { return s.newCommand(`epochstore dev fault --dir "$D" pause-node b 0`).Run() == nil })
			if err := supervisor.Process.Signal(signal); err != nil {
				t.Fatal(err)
			}
			if err := supervisor.Wait(); err != nil && signal == syscall.SIGINT {
				t.Errorf("dev up after SIGINT: %v", err)
			}
			s.waitUntil("no process remains", func() bool { return s.countProcesses() == 0 })
		})
	}
}
