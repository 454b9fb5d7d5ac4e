package console_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/internal/admin/console"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestAddressOffLoopbackServesOnlyHTTPS(t *testing.T) {
	const password = "correct password"
	a0 := topology.NewNodeID(topology.ClusterA, 0)
	network := transporttest.NewNetwork(t, a0)
	listener, err := network.GetHost(a0).Listen("admin")
	if err != nil {
		t.Fatal(err)
	}
	tlsConfig := network.NewOptions(a0).TLS
	server := console.Start(listener, console.Options{
		Password: password, Metrics: http.NotFoundHandler(), TLS: &tls.Config{Certificates: tlsConfig.Certificates}, Logger: slog.New(slog.DiscardHandler),
	})
	defer server.Close()

	client := &http.Transport{TLSClientConfig: tlsConfig, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return network.GetHost(0).DialAddress(ctx, a0, "admin")
	}}
	defer client.CloseIdleConnections()
	for url, expected := range map[string]int{"https://a0/": http.StatusOK, "http://a0/": http.StatusBadRequest} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, http.NoBody)
		if err != nil {
			t.Fatal(err)
		}
		request.SetBasicAuth(console.UserName, password)
		response, err := client.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("GET %s returned status %d, expected %d", url, response.StatusCode, expected)
		}
	}
}
