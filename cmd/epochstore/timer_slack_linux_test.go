package main

import (
	"os"
	"runtime"
	"syscall"
	"testing"
)

// mainThreadID is the thread of the main goroutine after another goroutine has tried to take that thread.
var mainThreadID int

func TestMain(m *testing.M) {
	processorCount := runtime.GOMAXPROCS(1)
	locked, released := make(chan struct{}), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		close(locked)
		<-released
	}()
	<-locked
	mainThreadID = syscall.Gettid()
	close(released)
	runtime.GOMAXPROCS(processorCount)
	m.Run()
}

func TestMainGoroutineStaysOnTheThreadWithTheParentDeathSignal(t *testing.T) {
	if mainThreadID != os.Getpid() {
		t.Errorf("the main goroutine ran on thread %d, expected %d", mainThreadID, os.Getpid())
	}
}
