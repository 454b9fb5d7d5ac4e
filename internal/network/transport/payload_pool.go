package transport

import "github.com/epochstore/epochstore/internal/base/freelist"

// Payloads of bulk transfers are pooled. A drain or a download receives hundreds of megabytes a second, which
// would otherwise multiply the garbage collections that users' requests wait for. Capacities are multiples of
// payloadStep, the runtime's page size, so a payload that is never released costs no more than without the pool.
const (
	payloadStep                    = 8 << 10
	minPooledSteps, maxPooledSteps = 32<<10/payloadStep + 1, (1<<20 + 64<<10) / payloadStep
)

var payloadPools [maxPooledSteps + 1]freelist.List[[]byte] // By their capacity in steps.

// allocatePayload returns size bytes with any content.
func allocatePayload(size int) []byte {
	stepCount := (size + payloadStep - 1) / payloadStep
	if stepCount < minPooledSteps || stepCount > maxPooledSteps {
		return make([]byte, size)
	}
	if pooled := payloadPools[stepCount].Get(); pooled != nil {
		return (*pooled)[:size]
	}
	return make([]byte, size, stepCount*payloadStep)
}

// joinPayload returns a copy of parts that its receiver owns.
func joinPayload(parts [][]byte) []byte {
	payload := allocatePayload(getPayloadSize(parts))[:0]
	for _, part := range parts {
		payload = append(payload, part...)
	}
	return payload
}

// ReleasePayload lets the transport reuse the memory of a whole request or reply, which nothing may
// refer to afterwards. Calling it is optional.
func ReleasePayload(payload []byte) {
	if stepCount := cap(payload) / payloadStep; stepCount >= minPooledSteps && stepCount <= maxPooledSteps {
		payloadPools[stepCount].Put(new(payload))
	}
}

// ReleasePayload releases r.Payload, as the function of that name does.
func (r *Request) ReleasePayload() {
	ReleasePayload(r.Payload)
	r.Payload = nil
}
