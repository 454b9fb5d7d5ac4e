package config

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestPackDirectories(t *testing.T) {
	for _, test := range []struct {
		shared, own, expected []string
		expectedError         string
	}{
		{expected: []string{"/data/a3/packs"}},
		{shared: []string{"/data", "disk"}, expected: []string{"/data/a3/packs", "/etc/disk/a3"}},
		{shared: []string{"/first"}, own: []string{"/second"}, expected: []string{"/second/a3"}},
		{shared: []string{"/first", "/first/"}, expectedError: "twice"},
		{own: []string{""}, expectedError: "empty entry"},
	} {
		file := File{Path: "/etc/" + FileName, DataDirectory: "/data", PackDirectories: test.shared}
		node := Node{Name: topology.NewNodeID(topology.ClusterA, 3), PackDirectories: test.own}
		directories, err := file.ListPackDirectories(node), file.validateDisks(node)
		if (err == nil && !slices.Equal(directories, test.expected)) || (err != nil && (test.expected != nil || !strings.Contains(err.Error(), test.expectedError))) {
			t.Errorf("%+v gives %v and the error %v", test, directories, err)
		}
	}
}
