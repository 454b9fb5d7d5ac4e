// Package monitoring tests the operator's read-only commands, the metrics and
// the console against running processes.
package monitoring
