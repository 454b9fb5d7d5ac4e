package freelist

import (
	"runtime"
	"testing"
)

func TestItemIsReusedOnceAndCollectedWhenIdle(t *testing.T) {
	var list List[[1 << 10]byte]
	item := new([1 << 10]byte)
	list.Put(item)
	if first, second := list.Get(), list.Get(); first != item || second != nil {
		t.Fatalf("Get returned %p and %p, expected %p and nil", first, second, item)
	}
	list.Put(new([1 << 10]byte))
	for range 3 {
		runtime.GC()
	}
	if list.Get() != nil {
		t.Error("an unused item survived three garbage collections")
	}
}
