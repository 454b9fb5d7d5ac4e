package masterkey

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
)

const (
	vaultTimeout      = 10 * time.Second
	maxVaultReplySize = 1 << 20
	// vaultPrefix starts each ciphertext of the transit engine. The key's version and another colon follow.
	vaultPrefix = "vault:"
)

// Vault is a Provider that calls the transit engine of HashiCorp Vault. The master key never leaves Vault.
type Vault struct {
	Address, Mount, KeyName string
	// TokenPath is read for each call, so that an agent can renew the token.
	TokenPath string
	// AuthorityPath, if set, replaces the system's certificate authorities.
	AuthorityPath string
}

// transitData is the body of a request to the transit engine, and the data of its reply.
type transitData struct {
	Plaintext  []byte `json:"plaintext,omitempty"`
	Ciphertext string `json:"ciphertext,omitempty"`
}

// Wrap implements Provider.
func (v Vault) Wrap(ctx context.Context, secret []byte) (Wrapped, error) {
	reply, err := v.callTransit(ctx, "encrypt", transitData{Plaintext: secret})
	if err != nil {
		return Wrapped{}, err
	}
	versioned, hasPrefix := strings.CutPrefix(reply.Ciphertext, vaultPrefix)
	version, _, hasVersion := strings.Cut(versioned, ":")
	if !hasPrefix || !hasVersion {
		return Wrapped{}, fmt.Errorf("the reply of Vault at %s has no ciphertext of the form vault:VERSION:DATA", v.Address)
	}
	id, err := url.JoinPath(v.Address, v.Mount, v.KeyName, version)
	return Wrapped{MasterKeyID: id, Ciphertext: []byte(reply.Ciphertext)}, err
}

// Unwrap implements Provider.
func (v Vault) Unwrap(ctx context.Context, wrapped Wrapped) ([]byte, error) {
	if !bytes.HasPrefix(wrapped.Ciphertext, []byte(vaultPrefix)) {
		return nil, fmt.Errorf("master key %s is that of a file, not of Vault at %s", wrapped.MasterKeyID, v.Address)
	}
	reply, err := v.callTransit(ctx, "decrypt", transitData{Ciphertext: string(wrapped.Ciphertext)})
	return reply.Plaintext, err
}

func (v Vault) callTransit(ctx context.Context, operation string, request transitData) (transitData, error) {
	var reply struct {
		Data   transitData `json:"data"`
		Errors []string    `json:"errors"`
	}
	ctx, cancel := context.WithTimeout(ctx, vaultTimeout)
	defer cancel()
	response, err := v.sendRequest(ctx, operation, request)
	if err == nil {
		defer response.Body.Close()
		if err = json.NewDecoder(io.LimitReader(response.Body, maxVaultReplySize)).Decode(&reply); response.StatusCode != http.StatusOK {
			err = fmt.Errorf("status %s: %s", response.Status, strings.Join(strings.Fields(strings.Join(reply.Errors, "; ")), " "))
		}
	}
	if err != nil {
		return transitData{}, fmt.Errorf("%s with key %s/%s of Vault at %s: %w", operation, v.Mount, v.KeyName, v.Address, err)
	}
	return reply.Data, nil
}

func (v Vault) sendRequest(ctx context.Context, operation string, data transitData) (*http.Response, error) {
	token, err := os.ReadFile(v.TokenPath)
	if err != nil {
		return nil, fmt.Errorf("read the token: %w", err)
	}
	authorities, err := v.loadAuthorities()
	if err != nil {
		return nil, err
	}
	address, err := url.JoinPath(v.Address, "v1", v.Mount, operation, v.KeyName)
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(data)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-Vault-Token", string(bytes.TrimSpace(token)))
	client := http.Client{
		Transport:     &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12}},
		CheckRedirect: checkRedirect,
	}
	return client.Do(request)
}

// checkRedirect lets a standby of Vault name the active server. The request holds the token and may hold data keys.
func checkRedirect(request *http.Request, earlier []*http.Request) error {
	if request.URL.Scheme != "https" || len(earlier) > 1 {
		return fmt.Errorf("redirect number %d to %s, expected at most one, to HTTPS", len(earlier), request.URL.Redacted())
	}
	return nil
}

// loadAuthorities returns nil for those of the system.
func (v Vault) loadAuthorities() (*x509.CertPool, error) {
	if v.AuthorityPath == "" {
		return nil, nil
	}
	encoded, err := os.ReadFile(v.AuthorityPath)
	if err != nil {
		return nil, fmt.Errorf("read the certificate authority: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(encoded) {
		return nil, fmt.Errorf("%s has no PEM certificate", v.AuthorityPath)
	}
	return authorities, nil
}
