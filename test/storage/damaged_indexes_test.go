//go:build long

package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestUnshippedObjectsSurviveTheLossOfTwoIndexes(t *testing.T) {
	f := startFixture(t, smallSegmentSize)
	firstSegment := filepath.Join(f.GetSegmentDirectory(f.nodes[1]), "0000000001.log")
	writeCount := 0
	f.WaitUntil("the log alone can no longer rebuild the tables", func() bool {
		writeCount++
		f.RequireNoError(f.putObject(fmt.Sprint("filler", writeCount%16), makeBody(1000+writeCount, smallSegmentSize/8)))
		_, err := os.Stat(firstSegment)
		return err != nil
	})
	f.stopWithUnshippedObjects()
	for _, node := range f.nodes[1:] {
		paths, err := filepath.Glob(filepath.Join(f.GetConfig().GetDataDirectory(node), "replicas/rows/[0-9]*.sst"))
		f.RequireNoError(err)
		damageEachTable(os.Remove)(f, node, paths)
	}
	f.requireUnshippedObjectsDrain()
	for _, node := range f.nodes[1:] {
		if f.countLogLines(node, salvageMessage) == 0 {
			t.Errorf("node %s did not salvage its index", node)
		}
	}
}
