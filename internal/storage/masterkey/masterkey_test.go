package masterkey

import (
	"bytes"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected one with %q", err, expected)
	}
}

func TestKeyFileUnwrapsUntilAKeyIsRemoved(t *testing.T) {
	keyFile, secret := File{FS: vfs.Default, Path: filepath.Join(t.TempDir(), "master.key")}, []byte("the data keys")
	_, err := keyFile.Wrap(t.Context(), secret)
	expectError(t, err, "no such file")
	require.NoError(t, keyFile.Create())
	first := require.Value(keyFile.Wrap(t.Context(), secret))
	require.NoError(t, keyFile.Create())
	secondID := require.Value(keyFile.Rotate())
	second := require.Value(keyFile.Wrap(t.Context(), secret))
	if second.MasterKeyID != secondID || secondID == first.MasterKeyID || bytes.Contains(second.Ciphertext, secret) {
		t.Errorf("wrapped %+v and then %+v, expected ciphertexts under two keys, the second %s", first, second, secondID)
	}
	if unwrapped := require.Value(keyFile.Unwrap(t.Context(), first)); !bytes.Equal(unwrapped, secret) {
		t.Errorf("unwrapped %q, expected %q", unwrapped, secret)
	}
	if mode := require.Value(os.Stat(keyFile.Path)).Mode(); mode != 0o600 {
		t.Errorf("the file has the mode %v, expected 0600", mode)
	}

	require.NoError(t, keyFile.RemoveEarlierKeys())
	_, err = keyFile.Unwrap(t.Context(), first)
	expectError(t, err, "does not have master key "+first.MasterKeyID)
	second.Ciphertext[20] ^= 1
	_, err = keyFile.Unwrap(t.Context(), second)
	expectError(t, err, "authentication failed")
	require.NoError(t, os.WriteFile(keyFile.Path, []byte("a passphrase"), 0o600))
	expectError(t, keyFile.Create(), "no PEM block")
}

func TestVaultErrorsNameTheirCause(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch filepath.Base(request.URL.Path) {
		case "sealed":
			http.Error(response, `{"errors":["Vault is sealed"]}`, http.StatusServiceUnavailable)
		case "redirected":
			http.Redirect(response, request, "http://"+request.Host, http.StatusTemporaryRedirect)
		default:
			_, _ = response.Write([]byte("{}"))
		}
	}))
	defer server.Close()
	directory := t.TempDir()
	vault := Vault{Address: server.URL, Mount: "transit", TokenPath: filepath.Join(directory, "token")}
	expectWrapError := func(keyName, expected string) {
		t.Helper()
		vault.KeyName = keyName
		_, err := vault.Wrap(t.Context(), []byte("secret"))
		expectError(t, err, expected)
	}
	expectWrapError("sealed", "read the token")
	require.NoError(t, os.WriteFile(vault.TokenPath, []byte("token\n"), 0o600))
	expectWrapError("sealed", "unknown authority")
	vault.AuthorityPath = filepath.Join(directory, "ca.crt")
	require.NoError(t, os.WriteFile(vault.AuthorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	expectWrapError("sealed", "Vault is sealed")
	expectWrapError("redirected", "to HTTPS")
	expectWrapError("empty", "no ciphertext")
}
