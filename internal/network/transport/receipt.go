package transport

import (
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// ConfirmReceipt calls done once node to has read everything that was sent to it on lane before
// the call, or with the error that prevents this. done must not block.
func (t *Transport) ConfirmReceipt(to topology.NodeID, lane Lane, timeout time.Duration, done func(error)) {
	t.CallAsync(to, lane, methodConfirmReceipt, timeout, func(_ []byte, err error) { done(err) })
}

func confirmReceipt(request *Request) { request.Reply() }
