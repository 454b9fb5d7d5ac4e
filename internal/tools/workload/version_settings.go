package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"

	"github.com/epochstore/epochstore/internal/tools/history"
)

const (
	// expiringTag makes a version due at once under the lifecycle rule of a VersionLoad.
	expiringTag history.Value = math.MaxInt32
	// requestsPerStatusChange is the mean number of a client's requests between two changes of the versioning status.
	requestsPerStatusChange = 200
)

func (e *exchange) beginVersioningRequest(status string) {
	e.beginRequest(http.MethodPut, "", "versioning=")
	e.setXMLBody("<VersioningConfiguration><Status>", status, "</Status></VersioningConfiguration>")
}

func (e *exchange) beginLifecycleRequest() {
	e.beginRequest(http.MethodPut, "", "lifecycle=")
	e.setXMLBody("<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Tag><Key>write</Key><Value>", formatValue(expiringTag),
		"</Value></Tag></Filter><Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>")
}

// changeStatus enables or suspends versioning, which also restarts the lifecycle scan.
// The outcome does not matter, because the reply to each write says whether it made a null version.
func (c *versionClient) changeStatus(random *rand.Rand) {
	status := []string{"Enabled", "Suspended"}[random.IntN(2)]
	c.beginVersioningRequest(status)
	err := c.client.Do(&c.request, &c.response)
	fmt.Fprintf(&c.log, "%v versioning %s: status %d, error %v\n", c.driver.history.GetTime(), status, c.response.Header.StatusCode(), err)
}
