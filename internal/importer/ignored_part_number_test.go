package importer

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestWholeObjectIsNotTakenForOneOfItsParts(t *testing.T) {
	const content = "first part, second part"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(content)) // As Ceph RGW 16, it ignores partNumber.
	}))
	defer server.Close()
	reader := versionReader{
		source:  &source{ImportSource: control.ImportSource{Endpoint: server.URL, Bucket: "bucket", Region: "us-east-1", AccessKeyID: "id"}, secret: "secret", client: server.Client()},
		name:    "video",
		version: sourceVersion{ID: nullVersionID, ETag: strings.Repeat("0", 32) + "-2", Size: int64(len(content))},
	}
	var violation error
	if part, _, err := reader.openPart(t.Context(), 1); err == nil {
		defer part.Close()
		if string(require.Value(io.ReadAll(part))) == content {
			violation = fmt.Errorf("part 1 of 2 has all %d bytes of the object, expected only the part or an error", len(content))
		}
	}
	knownbug.ExpectFailure(t, "outside-07", violation)
}
