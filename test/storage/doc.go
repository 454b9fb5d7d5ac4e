// Package storage tests compaction, repair and disk failures on real processes.
package storage
