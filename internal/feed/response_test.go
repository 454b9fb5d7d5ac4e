package feed

import (
	"bytes"
	"encoding/json"
	"strconv"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestEncodeJSONEqualsMarshal(t *testing.T) {
	for _, eventCount := range []int{0, 1, encodingChunkSize, encodingChunkSize + 1, 3 * encodingChunkSize} {
		response := Response{Events: make([]Event, eventCount), Cursor: "cursor", IsTruncated: true, LagCount: 7}
		for index := range response.Events {
			response.Events[index] = Event{Kind: EventPut, Key: `"],` + strconv.Itoa(index)}
		}
		if !bytes.Equal(require.Value(response.EncodeJSON()), require.Value(json.Marshal(response))) {
			t.Errorf("the encodings of %d events differ", eventCount)
		}
	}
}
