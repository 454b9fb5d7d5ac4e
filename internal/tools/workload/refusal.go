package workload

import (
	"bytes"
	"net/http"

	"github.com/epochstore/epochstore/internal/tools/s3client"
)

// Only its message distinguishes the 503 SlowDown of an unsettled key from that of an overloaded node.
const unsettledMessage, strictMessage = "may hold changes that have not drained", "the bucket is strict"

// isBlockedByDrain reports whether response refuses a request because its key is unsettled, in a bucket that is not strict.
// The workloads send only an owner's uploads, deletes, tag edits, canned ACL edits and ordinary header edits, and no rule may refuse those.
func isBlockedByDrain(response *s3client.Response) bool {
	if response.Header.StatusCode() != http.StatusServiceUnavailable {
		return false
	}
	message := response.FindElement("Message")
	return bytes.Contains(message, []byte(unsettledMessage)) && !bytes.Contains(message, []byte(strictMessage))
}

// isRemovalAboveMissingChanges reports whether response refuses the permanent removal of a version, during a drain, because
// that would uncover an outdated one. The checker then requires that the version remains. No other request may get this refusal.
func isRemovalAboveMissingChanges(response *s3client.Response) bool {
	return isBlockedByDrain(response) && string(response.Header.Peek("x-epochstore-undrained")) == "true" &&
		bytes.Contains(response.FindElement("Message"), []byte("this removal would make a version current"))
}
