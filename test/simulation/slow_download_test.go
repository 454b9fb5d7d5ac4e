package simulation

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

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
		require.NoError(f.t, <-downloaded)
	})
}
