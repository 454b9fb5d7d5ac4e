//go:build !linux

package main

// confineProcess has an effect only on Linux.
func confineProcess() (release func()) { return func() {} }
