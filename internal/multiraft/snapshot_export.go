package multiraft

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// exportTimeout is how long an export outlives its last request. Until then it
// also keeps the entries that follow it, for the importer to catch up with.
const exportTimeout = 10 * time.Second

// exportTimeoutWhenThrottling applies while uploads wait for the segments that an export keeps. The importer can resume its copy.
const exportTimeoutWhenThrottling = 500 * time.Millisecond

// exportSession is a point-in-time view of a table that one follower is copying.
type exportSession struct {
	group        GroupID
	appliedIndex uint64
	// exportRegistry.mutex guards these.
	lastUsed     time.Time
	requestCount int // In progress.

	// requests is no lock, because a request can wait for the network, and waiting for a mutex stops virtual time in tests.
	requests sync.WaitGroup
	export   *rowstore.Export
}

type exportRegistry struct {
	mutex    sync.Mutex
	sessions map[uint64]*exportSession
}

func (e *exportRegistry) addExport(session *exportSession) uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.sessions == nil {
		e.sessions = map[uint64]*exportSession{}
	}
	id := rand.Uint64()
	session.lastUsed = time.Now()
	e.sessions[id] = session
	return id
}

// beginRequest returns the session with id, or nil, and restarts its timeout. The caller must call endRequest.
func (e *exportRegistry) beginRequest(id uint64) *exportSession {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	session := e.sessions[id]
	if session != nil {
		session.lastUsed = time.Now()
		session.requests.Add(1)
		session.requestCount++
	}
	return session
}

func (e *exportRegistry) endRequest(session *exportSession) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	session.lastUsed = time.Now()
	session.requestCount--
	session.requests.Done()
}

// getOldestIndex returns the lowest applied index among the exports of group, or math.MaxUint64.
func (e *exportRegistry) getOldestIndex(group GroupID) uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	oldest := uint64(math.MaxUint64)
	for _, session := range e.sessions {
		if session.group == group {
			oldest = min(oldest, session.appliedIndex)
		}
	}
	return oldest
}

func (e *exportRegistry) removeIf(matches func(*exportSession) bool) []*exportSession {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var removed []*exportSession
	for id, session := range e.sessions {
		if matches(session) {
			removed = append(removed, session)
			delete(e.sessions, id)
		}
	}
	return removed
}

// closeIf closes the matching sessions after their requests in progress.
func (e *exportRegistry) closeIf(matches func(*exportSession) bool) {
	for _, session := range e.removeIf(matches) {
		session.requests.Wait()
		session.export.Close()
	}
}

func (e *exportRegistry) hasExpired(isExpired func(*exportSession) bool) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, session := range e.sessions {
		if isExpired(session) {
			return true
		}
	}
	return false
}

// expireExports does not block.
func (h *Host) expireExports() {
	isThrottling := h.options.Log.GetSpace().IsThrottling()
	isExpired := func(s *exportSession) bool {
		idleTime := time.Since(s.lastUsed)
		return idleTime > exportTimeout || (isThrottling && s.requestCount == 0 && idleTime > exportTimeoutWhenThrottling)
	}
	if h.exports.hasExpired(isExpired) {
		h.workers.start(func() { h.exports.closeIf(isExpired) })
	}
}

// readGroup returns the local replica of the group whose ID is next in input.
func (h *Host) readGroup(input *decoder) (*Group, error) {
	id := GroupID(input.readUvarint())
	if input.err != nil {
		return nil, input.err
	}
	group := h.GetGroup(id)
	if group == nil {
		return nil, fmt.Errorf("node %v has no replica of group %v", h.options.Node, id)
	}
	return group, nil
}

// openExport takes a group ID and returns a session ID.
func (h *Host) openExport(payload []byte) ([]byte, error) {
	group, err := h.readGroup(&decoder{remaining: payload})
	if err != nil {
		return nil, err
	}
	export := group.table.NewExport()
	applied, found, err := loadAppliedState(export)
	if err == nil && !found {
		err = fmt.Errorf("group %v has applied no entry", group.id)
	}
	if err != nil {
		export.Close()
		return nil, err
	}
	h.counters.snapshotsExported.Add(1)
	return appendUvarints(nil, h.exports.addExport(&exportSession{group: group.id, appliedIndex: applied.entry.Index, export: export})), nil
}

// readExport takes a session ID followed by a request of rowstore.Table.Import.
func (h *Host) readExport(payload []byte) ([]byte, error) {
	input := decoder{remaining: payload}
	id := input.readUvarint()
	if session := h.exports.beginRequest(id); session != nil {
		defer h.exports.endRequest(session)
		return session.export.Serve(input.remaining)
	}
	return nil, fmt.Errorf("export %d has expired", id)
}
