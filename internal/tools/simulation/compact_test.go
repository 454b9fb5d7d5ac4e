package simulation

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/xml"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// loseRetainedPack leaves cluster a with a pack that nothing can heal, and whose manifest names a deleted object.
func (f *erasureFixture) loseRetainedPack() {
	deleted := f.putObject(rand.Text(), 1<<10)
	time.Sleep(time.Second) // It ships, so no drain log names it.
	heal := f.cutRoutes(isBetweenClusters)
	f.putObject("superseded", 1<<10)
	require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
	f.putObject("superseded", 0)
	heal()
	require.NoError(f.t, f.waitUntilReplicated())
	f.runCompact()
	for _, m := range f.listMachines(topology.ClusterA) {
		for _, path := range m.listFragmentFiles() {
			require.NoError(f.t, m.disk.Remove(path))
		}
	}
	f.traceKeys(f.listMachines(topology.ClusterA)[0], []tracedObject{deleted})
	f.traceObject(deleted, true)
	f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: deleted.name})
	f.requireTraces(true)
}

func TestCompactErasesDespiteUnreadablePack(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.loseRetainedPack()
		f.runCompact()
		f.requireTraces(false)
	})
}

func TestErasureMeetsItsDeadlineDespiteUnreadablePack(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		f.loseRetainedPack()
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{ErasureDeadline: new(control.MinErasureDeadline)}))
		time.Sleep(control.MinErasureDeadline * 3 / 5)
		f.requireTraces(false)
	})
}

func TestCompactErasesPurgedKeysFromTheDrainLog(t *testing.T) {
	for name, isPurgedBeforeDrain := range map[string]bool{"before the drain": true, "after the drain": false} {
		t.Run(name, func(t *testing.T) {
			runErasureTest(t, func(f *erasureFixture) {
				prefix, heal := rand.Text()+"/", f.cutRoutes(isBetweenClusters)
				purge := s3client.Request{Method: http.MethodDelete, Key: prefix, Query: "purge="}
				f.traces["the purged prefix"] = []byte(prefix)
				f.putObject(prefix+"photo", 1<<10)
				f.putObject(prefix+"video", object.ChunkSize+1)
				f.putObject("other", 1<<10)
				require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
				if isPurgedBeforeDrain {
					f.sendRequest(topology.ClusterB, purge)
				}
				f.requireTraces(true)
				heal()
				require.Value(f.admin.Verify(f.t.Context(), admin.VerifyOptions{}))
				if !isPurgedBeforeDrain {
					f.sendRequest(topology.ClusterB, purge)
				}
				f.runCompact()
				f.requireTraces(false)

				var listed []string
				require.Value(f.admin.ListDrainedKeys(f.t.Context(), admin.DrainQuery{Epoch: 1}, func(key admin.DrainedKey) error {
					listed = append(listed, key.Key)
					return nil
				}))
				if !slices.Equal(listed, []string{"other"}) {
					f.t.Errorf("the drain report lists %q, expected only the key outside the prefix", listed)
				}
			})
		})
	}
}

func TestCompactErasesOpenUploadOfDeletedBucket(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		name, part := rand.Text(), []byte(rand.Text())
		f.traces["the name of the upload"], f.traces["its part"] = []byte(name), part
		var upload struct {
			ID string `xml:"UploadId"`
		}
		require.NoError(f.t, xml.Unmarshal(f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodPost, Key: name, Query: "uploads="}), &upload))
		f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodPut, Key: name, Query: "partNumber=1&uploadId=" + upload.ID, Body: part})
		f.requireTraces(true)
		f.sendRequest(topology.ClusterA, s3client.Request{Method: http.MethodDelete})
		for _, result := range require.Value(f.operator.Compact(f.t.Context())) {
			if result.LiveBytes > 0 {
				f.t.Errorf("the packs of cluster %s have %d live bytes, expected none", result.Cluster, result.LiveBytes)
			}
		}
		f.requireTraces(false)
	})
}

// slowReader receives bytesPerSecond.
type slowReader struct {
	net.Conn
	bytesPerSecond int
}

func (c slowReader) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), c.bytesPerSecond)])
	time.Sleep(time.Duration(count) * time.Second / time.Duration(c.bytesPerSecond))
	return count, err
}

func TestCompactSparesSteadyDownloadOfReplacedObject(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		options := f.makeWorkloadOptions("", nil).Client
		options.Timeout = time.Hour
		options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := f.dialS3(ctx, address)
			return slowReader{connection, 200 << 10}, err
		}
		client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterA)[0], options))
		defer client.CloseIdleConnections()
		largeObject, response, downloaded := f.putObject("video", 10*object.ChunkSize), s3client.Response{}, make(chan error, 1)
		go func() {
			downloaded <- client.Do(&s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: largeObject.name}, &response)
		}()
		time.Sleep(time.Second)
		f.putObject(largeObject.name, 1)
		f.runCompact()
		if err := <-downloaded; err != nil || !bytes.Equal(response.Body, largeObject.body) {
			f.t.Errorf("the download failed or differs from the upload: %v", err)
		}
		if results := require.Value(f.operator.Compact(f.t.Context())); results[0].LiveBytes != 1 {
			f.t.Errorf("after the download, compact returned %+v, expected 1 live byte", results)
		}
	})
}
