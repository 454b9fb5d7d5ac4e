package config

import (
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

const exampleHostsPath = "../../deploy/hosts.txt"

func createExample(t *testing.T) *File {
	t.Helper()
	nodes, err := LoadHosts(exampleHostsPath)
	if err != nil {
		t.Fatal(err)
	}
	file, err := Create(CreateOptions{Directory: t.TempDir(), Nodes: nodes, HTTPS: true, Domain: "s3.example.com"})
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func writeTemporaryFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestCreateWritesLoadablePrivateFiles(t *testing.T) {
	created := createExample(t)
	loaded, err := Load(created.Path)
	if err != nil || !reflect.DeepEqual(loaded, created) {
		t.Fatalf("Load = %+v, %v; expected %+v", loaded, err, created)
	}
	for _, identity := range []string{pki.Operator, "a0", "b2", "witness0"} {
		if _, err := loaded.LoadTLS(identity); err != nil {
			t.Error(err)
		}
	}
	s3TLS, err := loaded.LoadS3TLS()
	if err != nil {
		t.Fatal(err)
	}
	for _, host := range []string{"s3.example.com", "photos.s3.example.com", "b1.example.com"} {
		if err := s3TLS.Certificates[0].Leaf.VerifyHostname(host); err != nil {
			t.Error(err)
		}
	}
	err = filepath.WalkDir(filepath.Dir(created.Path), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		information, err := entry.Info()
		if err == nil && information.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v, expected 0600", path, information.Mode())
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if other := createExample(t); other.Root.SecretKey == created.Root.SecretKey || other.DeploymentID == created.DeploymentID {
		t.Error("two deployments share a secret key or a deployment ID")
	}
}

func TestCreateRefusesToReplaceDeployment(t *testing.T) {
	file := createExample(t)
	authorityPath := pki.GetAuthorityPath(file.GetCertificateDirectory())
	before := readFile(t, file.Path) + readFile(t, authorityPath)
	if _, err := Create(CreateOptions{Directory: filepath.Dir(file.Path), Nodes: file.Nodes}); err == nil {
		t.Error("Create succeeded in the directory of another deployment")
	}
	if readFile(t, file.Path)+readFile(t, authorityPath) != before {
		t.Error("Create changed the existing deployment")
	}
}

func TestAddNodeKeepsInitialMembers(t *testing.T) {
	file := createExample(t)
	initialNodes := file.GetInitialNodes()
	node := NewNode(topology.NewNodeID(topology.ClusterA, 3), "a3.example.com", DefaultPort, "rack1")
	if err := file.AddNode(node); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(file.Path)
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(loaded.GetInitialNodes(), initialNodes) || len(loaded.GetNodes()) != len(initialNodes)+1 {
		t.Errorf("nodes after AddNode = %+v", loaded.Nodes)
	}
	if _, err := loaded.LoadTLS("a3"); err != nil {
		t.Error(err)
	}
	if err := loaded.AddNode(node); err == nil {
		t.Error("AddNode accepted a duplicate name")
	}
}

func TestLoadErrorsNameTheSetting(t *testing.T) {
	file := createExample(t)
	text := readFile(t, file.Path)
	for _, test := range []struct{ original, replacement, expected string }{
		{"format_version = 1", "format_version = 2", "format_version is 2"},
		{"shard_count = 6", "shard_count = 0", "shard_count is 0"},
		{"shard_count = 6", "shard_count = 'six'", "shard_count"},
		{"region =", "regoin =", "unknown setting s3.regoin"},
		{file.Root.SecretKey, "short", "root.secret_key"},
		{"name = 'a1'", "name = 'a0'", "a0 occurs twice"},
		{"name = 'a1'", "name = 'c1'", `node name "c1"`},
		{"name = 'a1'", "name = 1", "number 2 needs a name"},
		{"a1.example.com:9001", "a1.example.com", "peer_address of node a1"},
		{"a1.example.com:9001", "a0.example.com:9001", "peer_address of node a0 and peer_address of node a1"},
		{"'rack3'", "'rack1'", "cluster a have 2 distinct values of failure_domain"},
		{"key_file = 'certificates/s3.key'", "", "s3.key_file"},
	} {
		_, err := Load(writeTemporaryFile(t, strings.Replace(text, test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), file.Root.SecretKey) {
			t.Errorf("Load with %q = %v, expected an error with %q and no secret", test.replacement, err, test.expected)
		}
	}
}

func TestLoadHostsAcceptsCommonSpellings(t *testing.T) {
	expected, err := LoadHosts(exampleHostsPath)
	if err != nil {
		t.Fatal(err)
	}
	text := readFile(t, exampleHostsPath)
	for name, variant := range map[string]string{
		"BOM and CRLF": "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n\r\n"),
		"commas":       strings.ReplaceAll(text, "  ", ","),
		"CR":           strings.ReplaceAll(text, "\n", "\r"),
		"spreadsheet":  strings.NewReplacer("  ", ";", "rack1", `"rack1"`).Replace(text),
		"upper case":   strings.ToUpper(text),
		"port":         strings.ReplaceAll(text, ".com", ".com:9000"),
	} {
		if nodes, err := LoadHosts(writeTemporaryFile(t, variant)); err != nil || !reflect.DeepEqual(nodes, expected) {
			t.Errorf("%s: LoadHosts = %+v, %v; expected %+v", name, nodes, err, expected)
		}
	}
}

func TestLoadHostsErrorsNameTheLine(t *testing.T) {
	for _, line := range []string{"a", "c host", "a host:port", "a http://host", "a host rack 1", "a host:0"} {
		if _, err := LoadHosts(writeTemporaryFile(t, "\n"+line)); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("LoadHosts(%q) = %v, expected an error that names line 2", line, err)
		}
	}
}

func TestSaveDistinguishesEmptyTrustedProxiesFromUnset(t *testing.T) {
	file := createExample(t)
	for _, file.S3.TrustedProxies = range [][]netip.Prefix{nil, {}, {netip.MustParsePrefix("192.0.2.0/24")}} {
		if err := file.Save(); err != nil {
			t.Fatal(err)
		}
		if loaded, err := Load(file.Path); err != nil || !reflect.DeepEqual(loaded.S3, file.S3) {
			t.Errorf("Load did not return trusted_proxies %#v; its error is %v", file.S3.TrustedProxies, err)
		}
	}
}
