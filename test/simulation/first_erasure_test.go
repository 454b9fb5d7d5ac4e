package simulation

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestFirstErasureRetriesBeforeItDiscardsAManifest(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		const retryPeriod = time.Minute
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{ErasureDeadline: new(16 * retryPeriod)}))
		hasLogged := func(message string) bool {
			synctest.Wait()
			return strings.Contains(f.logOutput.String(), message)
		}
		waitForLog := func(message string) {
			for start := time.Now(); !hasLogged(message); time.Sleep(time.Second) {
				if time.Since(start) > 5*retryPeriod {
					f.t.Fatalf("no node has logged %q", message)
				}
			}
		}
		f.putObject("live", 500<<10)
		f.putObject("deleted", 1<<10)
		time.Sleep(24 * time.Second)                 // The bodies are packed after 21 s, and the first erasure starts after 30 s.
		f.listMachines(topology.ClusterA)[2].stop(0) // No pack can be written at full strength.
		f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "deleted"})
		waitForLog("manifests")
		if time.Sleep(retryPeriod / 2); hasLogged("discarding manifests") {
			f.t.Fatal("a manifest was discarded within the retry period")
		}
		waitForLog("discarding manifests")
	})
}
