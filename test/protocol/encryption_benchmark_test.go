package protocol

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/prometheus/procfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// BenchmarkCustomerKey sends one request at a time over HTTPS. cpu-ns/op is the processor time of the primary's nodes.
func BenchmarkCustomerKey(b *testing.B) {
	const bucket = "benchmark"
	cluster := testcluster.Start(b, devcluster.Options{ManualFailover: true, HTTPS: true})
	signingClient, httpClient := cluster.NewClient(cluster.GetEndpoints(topology.ClusterA)[0]), &http.Client{Transport: cluster.NewTransport()}
	cluster.RequireNoError(signingClient.MakeBucket(b.Context(), bucket, minio.MakeBucketOptions{}))
	measureProcessorSeconds := func() (seconds float64) {
		for _, id := range cluster.ListNodes(topology.ClusterA) {
			seconds += require.Value(require.Value(procfs.NewProc(cluster.GetPID(id))).Stat()).CPUTime()
		}
		return seconds
	}
	for _, size := range []int{4 << 10, 64 << 20} {
		body := []byte(generateContent(size))
		for _, method := range []string{http.MethodPut, http.MethodGet} {
			for _, mode := range []string{"none", "SSE-C"} {
				headers := http.Header{}
				if mode != "none" {
					require.Value(encrypt.NewSSEC([]byte(customerKey))).Marshal(headers)
				}
				address := require.Value(signingClient.PresignHeader(b.Context(), method, bucket, mode, time.Hour, nil, headers)).String()
				requestBody, expectedSize := body, 0
				if method == http.MethodGet {
					requestBody, expectedSize = nil, size
				}
				cluster.WaitUntilDrained()
				b.Run(fmt.Sprintf("%s/%d/%s", method, size, mode), func(b *testing.B) {
					startSeconds := measureProcessorSeconds()
					for b.Loop() {
						request := require.Value(http.NewRequestWithContext(b.Context(), method, address, bytes.NewReader(requestBody)))
						request.Header = headers
						reply, err := httpClient.Do(request)
						if err != nil {
							b.Fatal(err)
						}
						count, err := io.Copy(io.Discard, reply.Body)
						if reply.Body.Close(); err != nil || reply.StatusCode != http.StatusOK || count != int64(expectedSize) {
							b.Fatalf("got status %d, %d bytes and error %v, expected 200 and %d bytes", reply.StatusCode, count, err, expectedSize)
						}
					}
					b.ReportMetric((measureProcessorSeconds()-startSeconds)*1e9/float64(b.N), "cpu-ns/op")
				})
			}
		}
	}
}
