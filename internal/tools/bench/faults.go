package bench

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"
)

// FaultFunc applies a fault, given in the words of "epochstore dev fault", and
// returns the time at which the fault began.
type FaultFunc func(ctx context.Context, words ...string) (time.Time, error)

// NewCommandFaults returns a FaultFunc that runs a shell command with the words appended.
func NewCommandFaults(command string, output io.Writer) FaultFunc {
	return func(ctx context.Context, words ...string) (time.Time, error) {
		process := exec.CommandContext(ctx, "sh", "-c", command+" "+strings.Join(words, " "))
		process.Stdout, process.Stderr = output, output
		startedAt := time.Now()
		return startedAt, process.Run()
	}
}

// NewPromptedFaults returns a FaultFunc that asks the operator to apply each fault and waits for a line on input.
func NewPromptedFaults(input io.Reader, output io.Writer) FaultFunc {
	reader := bufio.NewReader(input)
	return func(ctx context.Context, words ...string) (time.Time, error) {
		timing := "then press Enter"
		if strings.HasPrefix(words[0], "start-") {
			timing = "and press Enter at the same moment"
		}
		_, _ = fmt.Fprintf(output, "Operator: apply %q, %s.\n", strings.Join(words, " "), timing)
		confirmed := make(chan error, 1)
		go func() {
			_, err := reader.ReadString('\n')
			confirmed <- err
		}()
		select {
		case err := <-confirmed:
			return time.Now(), err
		case <-ctx.Done():
			return time.Time{}, context.Cause(ctx)
		}
	}
}
