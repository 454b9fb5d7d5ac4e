//go:build long

package storage

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// TestDiskLifeCycle scrubs, fails, replaces, adds and retires the disks of a0, and
// then reads every body from a0 alone.
func TestDiskLifeCycle(t *testing.T) {
	t.Parallel()
	const bucket, objectCount = "disks", 12
	cluster, a0 := testcluster.Start(t, devcluster.Options{DiskCount: 2, ManualFailover: true}), topology.NewNodeID(topology.ClusterA, 0)
	client, directories := cluster.NewClient(cluster.GetConfig().GetEndpoints(topology.ClusterA)[1]), cluster.ListPackDirectories(a0)
	cluster.RequireNoError(client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	cluster.CutLink() // No body can be healed from cluster b.
	bodies := make([][]byte, objectCount)
	for index := range bodies {
		bodies[index] = make([]byte, 2<<20)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(bodies[index])
		_, err := client.PutObject(t.Context(), bucket, fmt.Sprint(index), bytes.NewReader(bodies[index]), 2<<20, minio.PutObjectOptions{})
		cluster.RequireNoError(err)
	}
	findDisk := func(directory string) disk.Status {
		var disks []disk.Status
		cluster.RequireNoError(json.Unmarshal([]byte(cluster.RunCommand("disk", "list", "--json")), &disks))
		if index := slices.IndexFunc(disks, func(d disk.Status) bool { return d.Directory == directory }); index >= 0 {
			return disks[index]
		}
		return disk.Status{}
	}
	waitForState := func(directory string, expected disk.State) {
		cluster.WaitUntil(fmt.Sprintf("%s is %q and every pack is at full strength", directory, expected), func() bool {
			var status admin.Status
			state := findDisk(directory).State
			cluster.RequireNoError(json.Unmarshal([]byte(cluster.RunCommand("status", "--json")), &status))
			packs := status.Clusters[topology.ClusterA].Packs
			return state == expected && packs != nil && packs.IsAtFullStrength
		})
	}
	listFragments := func(directory string) []string {
		paths, _ := filepath.Glob(filepath.Join(directory, disk.FragmentDirectory, "*", "*"))
		return paths
	}
	applyFault := func(line string) { cluster.RequireNoError(cluster.ApplyFault(t.Context(), strings.Fields(line))) }

	waitForState(directories[0], disk.StateHealthy)
	cluster.RequireNoError(os.Truncate(slices.Concat(listFragments(directories[0]), listFragments(directories[1]))[0], 4096))
	if output := cluster.RunCommand("disk", "scrub", findDisk(directories[0]).ID.String(), findDisk(directories[1]).ID.String()); !strings.Contains(output, "damaged: 1\n") {
		t.Fatalf("disk scrub printed %q, expected one damaged fragment", output)
	}

	applyFault("fail-disk a 0 0")
	waitForState(directories[0], disk.StateFailed)
	cluster.RequireNoError(os.Remove(directories[0]))
	applyFault("kill-node a 0")
	applyFault("start-node a 0")
	waitForState(directories[0], disk.StateMissing) // An empty mount point is not formatted.
	cluster.RunCommand("disk", "add", "a0", filepath.Dir(directories[0]))
	waitForState(directories[0], disk.StateHealthy)

	mountPoint := t.TempDir()
	if _, err := cluster.TryCommand("disk", "add", "a0", filepath.Join(mountPoint, "absent")); err == nil || !strings.Contains(err.Error(), "no such file") {
		t.Fatalf("adding an absent directory returned %v", err)
	}
	cluster.RunCommand("disk", "add", "a0", mountPoint)
	for _, directory := range directories {
		if cluster.RunCommand("disk", "retire", findDisk(directory).ID.String()); len(listFragments(directory)) > 0 {
			t.Fatalf("the retired disk holds %v", listFragments(directory))
		}
	}
	added := filepath.Join(mountPoint, "a0")
	if _, err := cluster.TryCommand("disk", "retire", findDisk(added).ID.String()); err == nil || !strings.Contains(err.Error(), "add a disk first") {
		t.Fatalf("retiring the last disk of one of three nodes returned %v", err)
	}
	applyFault("kill-node a 0")
	applyFault("start-node a 0")
	waitForState(added, disk.StateHealthy)
	waitForState(directories[1], "")

	for _, arguments := range []string{"1 0", "1 1", "2 0", "2 1"} {
		applyFault("fail-disk a " + arguments)
	}
	for index, expected := range bodies {
		reader, err := client.GetObject(t.Context(), bucket, fmt.Sprint(index), minio.GetObjectOptions{})
		cluster.RequireNoError(err)
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("the body of object %d differs; error: %v", index, err)
		}
	}
}

func TestDiskReplacementCanBeRepeatedAfterAFailure(t *testing.T) {
	t.Parallel()
	cluster, a0 := testcluster.Start(t, devcluster.Options{DiskCount: 2}), topology.NewNodeID(topology.ClusterA, 0)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	cluster.RequireNoError(cluster.FailDisk(a0, 0))
	if err := cluster.ReplaceDisk(cancelled, a0, 0); err == nil {
		t.Fatal("ReplaceDisk succeeded with a cancelled context, expected an error")
	}
	cluster.WaitUntil("ReplaceDisk succeeds", func() bool { return cluster.ReplaceDisk(t.Context(), a0, 0) == nil })
}
