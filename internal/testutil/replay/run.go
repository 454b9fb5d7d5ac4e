package replay

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	scheduleVariable     = "REPLAY_SCHEDULE"
	splitVariable        = "REPLAY_SPLIT"
	scheduleDigestPrefix = "schedule digest "
	subtestPrefix        = "separate subtest "
	// memoryLimit starts a collection, which ends the determinism, in a bubble that allocates this much without blocking.
	memoryLimit = "GOMEMLIMIT=6GiB"
)

var (
	testNamePattern = regexp.MustCompile(`(?m)^(?:Test|Fuzz|Example)\w*$`)
	subtestPattern  = regexp.MustCompile(`(?m)^` + subtestPrefix + `(\S+)$`)
	digestPattern   = regexp.MustCompile(`(?:schedule|log) digest \w+`)
)

// SplitSubtest reports whether the named subtest gets a process of its own, in which case the caller must not run it.
func SplitSubtest(fullName string) bool {
	if os.Getenv(splitVariable) == "" {
		return false
	}
	fmt.Println(subtestPrefix + fullName)
	return true
}

// Options selects tests, and how they run.
type Options struct {
	Pattern     string   // As for go test -run.
	Arguments   []string // Further flags of the test binary.
	Schedule    uint64   // Selects the order of goroutines and the random numbers.
	Parallelism int      // The number of concurrent processes.
	// IsRepeated runs each test twice. It fails unless both runs end in the same state of the runtime and print the same log digests.
	IsRepeated bool
}

// Result is the outcome of one process.
type Result struct {
	Name     string
	Output   string
	Duration time.Duration
	Err      error // Nil if the test passed or was skipped.
}

// Run gives each selected test, and each subtest that it splits off, a process. It calls report for one
// result at a time. A test that is interrupted because ctx has ended has no result.
func (b Binary) Run(ctx context.Context, options Options, report func(Result)) error {
	topPattern, subtestSelector, _ := strings.Cut(options.Pattern, "/")
	listing, err := b.runProcess(ctx, options, nil, "-test.list="+cmp.Or(topPattern, "."))
	if err != nil {
		return fmt.Errorf("list the tests: %w\n%s", err, listing)
	}
	var pending []selection
	for _, name := range testNamePattern.FindAllString(listing, -1) {
		if subtestSelector == "" {
			pending = append(pending, selection{name: name, pattern: makeExactPattern(name), maySplit: true})
		} else {
			pending = append(pending, selection{name: name, pattern: makeExactPattern(name) + "/" + subtestSelector})
		}
	}
	results, runningCount := make(chan Result), 0
	for runningCount > 0 || len(pending) > 0 {
		if len(pending) > 0 && runningCount < options.Parallelism {
			go func(selected selection) { results <- b.runTest(ctx, options, selected) }(pending[0])
			pending, runningCount = pending[1:], runningCount+1
			continue
		}
		result := <-results
		runningCount--
		if ctx.Err() == nil {
			report(result)
		}
		for _, match := range subtestPattern.FindAllStringSubmatch(result.Output, -1) {
			pending = append(pending, selection{name: match[1], pattern: makeExactPattern(match[1])})
		}
		if ctx.Err() != nil {
			pending = nil
		}
	}
	return ctx.Err()
}

// selection is the tests of one process.
type selection struct {
	name, pattern string
	maySplit      bool // See SplitSubtest.
}

func makeExactPattern(fullName string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(fullName), "/", "$/^") + "$"
}

func (b Binary) runTest(ctx context.Context, options Options, selected selection) Result {
	var environment []string
	if selected.maySplit {
		environment = []string{splitVariable + "=1"}
	}
	startedAt := time.Now()
	output, err := b.runProcess(ctx, options, environment, "-test.v", "-test.run="+selected.pattern)
	result := Result{Name: selected.name, Output: output, Duration: time.Since(startedAt), Err: err}
	if err != nil || !options.IsRepeated {
		return result
	}
	result.Output, result.Err = b.runProcess(ctx, options, environment, "-test.v", "-test.run="+selected.pattern)
	first, second := digestPattern.FindAllString(output, -1), digestPattern.FindAllString(result.Output, -1)
	if result.Err == nil && !slices.Equal(first, second) {
		result.Err = fmt.Errorf("the second run has the digests %q, expected %q", second, first)
	}
	return result
}

// runProcess gives the process an empty temporary directory, because a name that is taken would cost os.MkdirTemp another random number.
func (b Binary) runProcess(ctx context.Context, options Options, environment []string, flags ...string) (output string, err error) {
	temporaryDirectory, err := os.MkdirTemp(b.scratchDirectory, "")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(temporaryDirectory)
	command := newIdleCommand(ctx, slices.Concat([]string{b.getPath()}, options.Arguments, flags)...)
	command.Dir = b.packageDirectory
	command.Env = slices.Concat(os.Environ(), environment, []string{memoryLimit, "TMPDIR=" + temporaryDirectory, fmt.Sprint(scheduleVariable, "=", options.Schedule)})
	combined, err := command.CombinedOutput()
	return string(combined), err
}
