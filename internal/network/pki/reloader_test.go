package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestRenewedCertificatesReplaceOldOnesAndTrustThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		authority, err := NewAuthority("test")
		if err := errors.Join(err, authority.Save(directory), authority.SaveIdentity(directory, "a0")); err != nil {
			t.Fatal(err)
		}
		reloader, err := NewReloader(func() (*tls.Config, error) { return LoadMutualTLS(directory, "a0") }, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		original := reloader.GetConfig()

		time.Sleep(validity / 2)
		_, keyPath := GetPaths(directory, "a0")
		if err := os.Truncate(keyPath, 10); err != nil || reloader.GetConfig() != original {
			t.Fatalf("a truncated key replaced the configuration (truncation error: %v)", err)
		}

		time.Sleep(reloadInterval)
		if err := errors.Join(authority.Renew(directory), authority.SaveIdentity(directory, "a0")); err != nil {
			t.Fatal(err)
		}
		if expected := time.Now().Add(validity); !reloader.GetExpiry().Equal(expected) || !reloader.GetAuthorityExpiry().Equal(expected) {
			t.Errorf("the certificate expires at %v and its authority at %v, expected %v", reloader.GetExpiry(), reloader.GetAuthorityExpiry(), expected)
		}
		for _, pair := range [][2]*tls.Config{{original, reloader.GetConfig()}, {reloader.GetConfig(), original}} {
			if _, err := pair[0].Certificates[0].Leaf.Verify(x509.VerifyOptions{Roots: pair[1].RootCAs}); err != nil {
				t.Errorf("a renewed and an unrenewed node do not trust each other: %v", err)
			}
		}
	})
}
