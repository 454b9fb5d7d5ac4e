package config

import "testing"

func TestListenSettingReplacesAdvertisedAddresses(t *testing.T) {
	for line, expected := range map[string]ListenAddresses{
		"a host:7000":                       {"host:7000", "host:7001", "host:7002"},
		"a host:7000 listen=0.0.0.0":        {"0.0.0.0:7000", "0.0.0.0:7001", "0.0.0.0:7002"},
		"a host:7000 rack listen=[::]:8000": {"[::]:8000", "[::]:8001", "[::]:8002"},
	} {
		nodes, err := LoadHosts(writeTemporaryFile(t, line))
		if err != nil || nodes[0].GetListenAddresses() != expected || nodes[0].PeerAddress != "host:7001" {
			t.Errorf("LoadHosts(%q) = %+v, %v; expected a node at host:7001 that listens on %v", line, nodes, err, expected)
		}
	}
	for _, line := range []string{"a host listen=", "a host listen=a/b", "a listen=host"} {
		if _, err := LoadHosts(writeTemporaryFile(t, line)); err == nil {
			t.Errorf("LoadHosts(%q) succeeded, expected an error", line)
		}
	}
}
