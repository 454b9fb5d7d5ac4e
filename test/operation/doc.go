// Package operation tests the procedures of docs/operations.md on running
// processes under load. The slower tests need the build tag "long".
package operation
