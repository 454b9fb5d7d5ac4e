// Package migrate holds the row formats and rules that only the data and the log entries of earlier releases use.
//
// A log entry keeps the effect that it had when it was written, so package shard calls this one to apply an old entry.
// The steps that need a shard's transaction are in that package's files named legacy_*.go.
package migrate

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false -unexported
//msgp:replace object.Epoch with:uint32
//msgp:replace object.Registers with:uint8
//msgp:replace object.ContentFlags with:uint8
//msgp:replace object.UserID with:string
