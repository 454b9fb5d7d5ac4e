package devcluster

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestNodeSeesTheHostDiskOnlyWhenItIsAboutToFill(t *testing.T) {
	nominal := vfs.DiskUsage{TotalBytes: nominalDiskBytes, AvailBytes: nominalDiskBytes}
	exhausted := vfs.DiskUsage{TotalBytes: 500 << 30, AvailBytes: minHostAvailableBytes - 1}
	for host, expected := range map[vfs.DiskUsage]vfs.DiskUsage{
		{TotalBytes: 500 << 30, AvailBytes: 5 << 30}: nominal,
		{TotalBytes: 20 << 40, AvailBytes: 19 << 40}: nominal,
		{TotalBytes: 1 << 30, AvailBytes: 1 << 30}:   nominal,
		exhausted: exhausted,
	} {
		files := vfs.NewMem()
		files.TestingSetDiskUsage(host)
		if actual := require.Value(NominalFS{files}.GetDiskUsage("/")); actual != expected {
			t.Errorf("the usage on a host with %+v is %+v, expected %+v", host, actual, expected)
		}
	}
}
