package devcluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// exitTimeout bounds the wait for a supervisor that has released its lock. A process that its
// parent has not reaped exists indefinitely.
const exitTimeout = time.Second

// supervisorState lets other processes find the supervisor of a directory. It is current only while
// the directory is locked. Address and Token are empty until the supervisor accepts fault commands.
type supervisorState struct {
	PID     int    `json:"pid"`
	Address string `json:"address,omitempty"`
	Token   string `json:"token,omitempty"`
}

// ServeFaults applies the faults that SendFault requests, until ctx ends.
func (c *Cluster) ServeFaults(ctx context.Context) error {
	listener, err := net.Listen("tcp", formatAddress(0))
	if err != nil {
		return err
	}
	defer listener.Close()
	state := supervisorState{PID: os.Getpid(), Address: listener.Addr().String(), Token: rand.Text()}
	if err := writeJSON(c.getPath(supervisorFile), state); err != nil {
		return err
	}
	server := &http.Server{
		Handler:           c.newFaultHandler(state.Token),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: time.Minute,
	}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
		return server.Shutdown(context.WithoutCancel(ctx))
	}
}

func (c *Cluster) newFaultHandler(token string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(token)) != 1 {
			http.Error(writer, "the supervisor token is wrong", http.StatusUnauthorized)
			return
		}
		var words []string
		err := json.NewDecoder(request.Body).Decode(&words)
		if err == nil {
			err = c.ApplyFault(request.Context(), words)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		}
	}
}

// findSupervisor returns the state of the supervisor of directory, or the zero state if none is running.
func findSupervisor(directory string) (supervisorState, error) {
	var state supervisorState
	if _, err := os.Stat(filepath.Join(directory, lockFile)); errors.Is(err, fs.ErrNotExist) {
		return state, fmt.Errorf("%s holds no development cluster", directory)
	}
	lock, err := lockDirectory(directory)
	if errors.Is(err, ErrRunning) {
		err = readJSON(filepath.Join(directory, supervisorFile), &state)
	} else if err == nil {
		err = unlockDirectory(lock)
	}
	return state, err
}

// SendFault asks the supervisor of directory to apply a fault. words are its name and its arguments.
func SendFault(ctx context.Context, directory string, words []string) error {
	state, err := findSupervisor(directory)
	if err != nil {
		return err
	}
	if state.Address == "" {
		return fmt.Errorf("the cluster in %s is not running; start it with dev up", directory)
	}
	body, err := json.Marshal(words)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+state.Address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", state.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	message, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return errors.New(strings.TrimSpace(string(message)))
	}
	return err
}

// StopSupervisor stops the cluster in directory, if it is running, and waits until its processes have exited.
func StopSupervisor(ctx context.Context, directory string) error {
	state, err := findSupervisor(directory)
	if err != nil || state.PID == 0 {
		return err
	}
	if err := syscall.Kill(state.PID, syscall.SIGTERM); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signal supervisor process %d: %w", state.PID, err)
	}
	for current := state; current.PID == state.PID; time.Sleep(pollInterval) {
		if current, err = findSupervisor(directory); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	for deadline := time.Now().Add(exitTimeout); syscall.Kill(state.PID, 0) == nil && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	return nil
}

// StartSupervisor runs command, which must call Start and ServeFaults for directory, in a new session.
// It returns when the cluster accepts writes and fault commands.
func StartSupervisor(ctx context.Context, directory string, command *exec.Cmd) error {
	if state, _ := findSupervisor(directory); state.PID != 0 {
		return fmt.Errorf("%s: %w", directory, ErrRunning)
	}
	logPath := filepath.Join(directory, logDirectory, "supervisor.log")
	if err := os.MkdirAll(filepath.Dir(logPath), 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // The log explains a failure.
		close(exited)
	}()
	for {
		select {
		case <-ctx.Done():
			err := command.Process.Signal(syscall.SIGTERM)
			<-exited
			return errors.Join(ctx.Err(), err)
		case <-exited:
			output, err := os.ReadFile(logPath)
			return errors.Join(fmt.Errorf("the supervisor failed: %s", bytes.TrimSpace(output)), err)
		case <-time.After(pollInterval):
		}
		var state supervisorState
		if readJSON(filepath.Join(directory, supervisorFile), &state) == nil && state.PID == command.Process.Pid && state.Address != "" {
			return nil
		}
	}
}
