package multiraft

import (
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestAppendIsTrimmedOnlyIfItSpansTheCommitIndex(t *testing.T) {
	entries := []raftpb.Entry{{Term: 2, Index: 31}, {Term: 3, Index: 32}, {Term: 3, Index: 33}}
	original := raftpb.Message{Index: 30, LogTerm: 1, Entries: entries}
	for commitIndex, expected := range map[uint64]raftpb.Message{
		29: original,
		30: original,
		31: {Index: 31, LogTerm: 2, Entries: entries[1:]},
		32: {Index: 32, LogTerm: 3, Entries: entries[2:]},
		33: original,
		34: original,
	} {
		message := original
		if trimCommittedEntries(&message, commitIndex); !reflect.DeepEqual(message, expected) {
			t.Errorf("with commit index %d the append is %+v, expected %+v", commitIndex, message, expected)
		}
	}
}
