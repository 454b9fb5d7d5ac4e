package shard

import (
	"slices"
)

//msgp:vartuple sessionList session sessionResult

// maxSessionsPerNode bounds the table of results. A request that outlives its
// gateway process is still recognized after that node has restarted twice.
const maxSessionsPerNode = 3

// sessionList holds the latest sessions of one gateway node, oldest first.
type sessionList struct {
	Sessions []session
}

// session holds the results of the writes that one gateway process may repeat.
type session struct {
	ID            uint64
	OldestPending uint64
	Results       []sessionResult
}

type sessionResult struct {
	Sequence uint64
	Result   WriteResult
}

// openSession returns the session of request, without the results that its
// gateway no longer needs.
func (tx *transaction) openSession(request RequestID) (*session, error) {
	list := tx.sessions[request.Node]
	if list == nil {
		list = new(sessionList)
		if _, err := getValue(tx.batch, tx.makePositionKey(prefixSession, uint64(request.Node)), list); err != nil {
			return nil, err
		}
		tx.sessions[request.Node] = list
	}
	if !slices.Contains(tx.changedSessions, request.Node) {
		tx.changedSessions = append(tx.changedSessions, request.Node)
	}

	index := slices.IndexFunc(list.Sessions, func(s session) bool { return s.ID == request.Session })
	if index < 0 {
		if len(list.Sessions) == maxSessionsPerNode {
			list.Sessions = slices.Delete(list.Sessions, 0, 1)
		}
		index = len(list.Sessions)
		list.Sessions = append(list.Sessions, session{ID: request.Session})
	}
	opened := &list.Sessions[index]
	if request.OldestPending > opened.OldestPending {
		opened.OldestPending = request.OldestPending
		opened.Results = slices.DeleteFunc(opened.Results, func(r sessionResult) bool { return r.Sequence < request.OldestPending })
	}
	return opened, nil
}

// findResult returns the result of a request that must not run again.
func (s *session) findResult(sequence uint64) (WriteResult, bool) {
	if sequence < s.OldestPending {
		return WriteResult{Status: StatusExpired}, true
	}
	for _, stored := range s.Results {
		if stored.Sequence == sequence {
			return stored.Result, true
		}
	}
	return WriteResult{}, false
}

// addResult stores a refusal too: a delayed duplicate must not succeed after
// the client was told that the write had no effect.
func (s *session) addResult(sequence uint64, result WriteResult) {
	s.Results = append(s.Results, sessionResult{Sequence: sequence, Result: result})
}

func (tx *transaction) saveSessions() {
	for _, node := range tx.changedSessions {
		tx.setValue(tx.makePositionKey(prefixSession, uint64(node)), tx.sessions[node])
	}
}
