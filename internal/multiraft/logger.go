package multiraft

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// newRaftLogger sends the Raft library's messages to logger at debug level. The
// host logs the events that concern an operator itself. A violated invariant panics.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
