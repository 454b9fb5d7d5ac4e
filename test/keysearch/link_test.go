package keysearch

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// The range of transport.Method that package replication owns.
const firstReplicationMethod, lastReplicationMethod transport.Method = 400, 499

// link carries the replication requests between the clusters. It holds each one that names
// the key until a step delivers it, and passes heartbeats, probes, filters and chunks at once.
type link struct {
	mutex sync.Mutex
	held  []*message
	cut   int // The index of the checker's latest cut.
}

type message struct {
	sender  topology.Site
	records []byte // The payload from the first occurrence of keyName on.
	method  transport.Method
	cut     int // link.cut when it was sent.
	forward func()
	// isAnswered is false while the receiver's scheduler delays the message.
	isAnswered *atomic.Bool
}

func (l *link) setCut(cut int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cut = cut
}

// interceptRequests passes the requests that proxy receives in the name of receiver through the link.
func (l *link) interceptRequests(proxy, receiver *transport.Transport) {
	for method := firstReplicationMethod; method <= lastReplicationMethod; method++ {
		proxy.Handle(method, func(request *transport.Request) {
			isAnswered := new(atomic.Bool)
			forward := func() {
				receiver.CallAsync(receiver.GetSelf(), transport.LaneRequest, method, time.Minute, func(reply []byte, err error) {
					if isAnswered.Store(err == nil); err != nil {
						request.ReplyError(err)
					} else {
						request.Reply(reply)
					}
				}, request.Payload)
			}
			_, records, namesKey := bytes.Cut(request.Payload, []byte(keyName))
			if !namesKey {
				forward()
				return
			}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.held = append(l.held, &message{sender: request.From.GetSite(), records: records, method: method, cut: l.cut, forward: forward, isAnswered: isAnswered})
		})
	}
}

// listMessages returns the held messages of sender, in an order that does not depend on the scheduling of goroutines.
func (l *link) listMessages(sender topology.Site) []*message {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	messages := slices.DeleteFunc(slices.Clone(l.held), func(m *message) bool { return m.sender != sender })
	slices.SortStableFunc(messages, func(x, y *message) int { return bytes.Compare(x.records, y.records) })
	return messages
}

// deliverMessage returns once both clusters have done everything that the message and its reply cause at once.
func (l *link) deliverMessage(delivered *message) {
	l.mutex.Lock()
	l.held = slices.DeleteFunc(l.held, func(m *message) bool { return m == delivered })
	l.mutex.Unlock()
	delivered.forward()
	synctest.Wait()
}
