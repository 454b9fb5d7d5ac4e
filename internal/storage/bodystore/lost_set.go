package bodystore

import (
	"maps"
	"sync"
)

// LostSet holds, by row key, the corrupt bodies for which the last repair found no copy. After a
// restart, reads and the scrub fill it again. The zero LostSet is empty. It is safe for concurrent use.
type LostSet[Body comparable] struct {
	mutex  sync.Mutex
	bodies map[string]Body
}

// AddBody reports whether body is new to the set.
func (l *LostSet[Body]) AddBody(key []byte, body Body) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.bodies == nil {
		l.bodies = map[string]Body{}
	}
	isNew := l.bodies[string(key)] != body
	l.bodies[string(key)] = body
	return isNew
}

// RemoveBody removes the entry at key if it is body.
func (l *LostSet[Body]) RemoveBody(key []byte, body Body) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.bodies[string(key)] == body {
		delete(l.bodies, string(key))
	}
}

// Contains reports whether the entry at key is body.
func (l *LostSet[Body]) Contains(key []byte, body Body) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lost, found := l.bodies[string(key)]
	return found && lost == body
}

// GetCount returns the number of bodies.
func (l *LostSet[Body]) GetCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.bodies)
}

// ListBodies returns a copy of the bodies, by row key.
func (l *LostSet[Body]) ListBodies() map[string]Body {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.bodies)
}
