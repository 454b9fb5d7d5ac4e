package transport

import (
	"math/bits"
	"sync"
)

// Payloads of bulk transfers are pooled in powers of two. A drain receives a hundred megabytes a second
// and node, which would otherwise double the garbage collections that users' requests wait for.
const minPooledPayloadBits, maxPooledPayloadBits = 16, 19

var payloadPools [maxPooledPayloadBits + 1]sync.Pool // Of *[]byte, by the logarithm of their capacity.

// allocatePayload returns size bytes with any content.
func allocatePayload(size int) []byte {
	exponent := bits.Len(uint(max(size, 1) - 1))
	if exponent < minPooledPayloadBits || exponent > maxPooledPayloadBits {
		return make([]byte, size)
	}
	if pooled, found := payloadPools[exponent].Get().(*[]byte); found {
		return (*pooled)[:size]
	}
	return make([]byte, size, 1<<exponent)
}

// joinPayload returns a copy of the concatenation of parts.
func joinPayload(parts [][]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	payload := allocatePayload(size)[:0]
	for _, part := range parts {
		payload = append(payload, part...)
	}
	return payload
}

// ReleasePayload lets the transport reuse the memory of a reply, which nothing may refer to afterwards.
// Calling it is optional.
func ReleasePayload(payload []byte) {
	exponent := bits.TrailingZeros(uint(cap(payload)))
	if exponent >= minPooledPayloadBits && exponent <= maxPooledPayloadBits && cap(payload) == 1<<exponent {
		payloadPools[exponent].Put(new(payload))
	}
}

// ReleasePayload does the same for Payload.
func (r *Request) ReleasePayload() {
	ReleasePayload(r.Payload)
	r.Payload = nil
}
