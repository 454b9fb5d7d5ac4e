package accesslog

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestLinesSurviveRotationAndLossesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "logs", "access.log")
		writer, err := Open(path, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintln(writer, "before rotation")
		fmt.Fprintln(writer, strings.Repeat("x", maxBufferedBytes))
		time.Sleep(2 * flushInterval)

		err = errors.Join(os.Rename(path, path+".1"), os.Mkdir(path, 0o700))
		fmt.Fprintln(writer, "while unwritable")
		time.Sleep(2 * flushInterval)

		err = errors.Join(err, os.Remove(path))
		fmt.Fprintln(writer, "after rotation")
		writer.Close()
		if err != nil || writer.CountDroppedLines() != 2 {
			t.Errorf("%d lines were dropped with error %v, expected 2", writer.CountDroppedLines(), err)
		}
		for path, expected := range map[string]string{path + ".1": "before rotation\n", path: "after rotation\n"} {
			if content, err := os.ReadFile(path); err != nil || string(content) != expected {
				t.Errorf("%s holds %q with error %v, expected %q", path, content, err, expected)
			}
		}
	})
}
