package testcluster

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// WorkloadBucket is the bucket of NewDriver.
const WorkloadBucket = "workload"

const (
	requestTimeout       = 30 * time.Second
	finalReadConcurrency = 16
)

// NewDriver returns a driver that records requests to every node, and creates its bucket through primary.
func (c *Cluster) NewDriver(primary topology.Site) *workload.Driver {
	c.t.Helper()
	return c.NewDriverFor(c.listEndpoints(), primary)
}

func (c *Cluster) listEndpoints() map[topology.Site][]string {
	return map[topology.Site][]string{topology.ClusterA: c.GetEndpoints(topology.ClusterA), topology.ClusterB: c.GetEndpoints(topology.ClusterB)}
}

func (c *Cluster) makeWorkloadOptions(endpoints map[topology.Site][]string, bucket string) workload.Options {
	file := c.GetConfig()
	credentials := s3client.Credentials{AccessKeyID: file.Root.AccessKey, SecretAccessKey: file.Root.SecretKey, Region: file.S3.Region}
	return workload.Options{Endpoints: endpoints, Client: s3client.Options{Credentials: credentials, Timeout: requestTimeout}, Bucket: bucket}
}

// StartMirror enables the change feed of bucket, and consumes it until the returned function
// is called. That function waits for the drain, and compares the mirror with both clusters.
func (c *Cluster) StartMirror(bucket string) (check func()) {
	c.t.Helper()
	c.RunCommand("bucket", "set", bucket, "--feed", "on")
	mirror, err := workload.NewMirror(c.makeWorkloadOptions(c.listEndpoints(), bucket))
	c.RequireNoError(err)
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { mirror.Run(ctx, 1) })
	c.t.Cleanup(running.Wait)
	return func() {
		c.t.Helper()
		c.WaitUntilDrained()
		cancel()
		running.Wait()
		report, err := mirror.Check(c.NewContext())
		c.RequireNoError(errors.Join(err, report.GetError()))
	}
}

// NewDriverFor is NewDriver for the given endpoints of each cluster.
func (c *Cluster) NewDriverFor(endpoints map[topology.Site][]string, primary topology.Site) *workload.Driver {
	c.t.Helper()
	driver, err := workload.NewDriver(c.makeWorkloadOptions(endpoints, WorkloadBucket))
	c.RequireNoError(err)
	c.t.Cleanup(driver.CloseIdleConnections)
	c.RequireNoError(driver.CreateBucket(primary))
	return driver
}

// CheckHistory waits for the drain, reads every key on both clusters, and checks the driver's whole
// history and the "verify" command. The driver's writes must have ended.
func (c *Cluster) CheckHistory(driver *workload.Driver) history.Report {
	c.t.Helper()
	c.WaitUntilDrained()
	c.RequireNoError(driver.ReadFinalState(c.NewContext(), finalReadConcurrency))
	report := history.Check(driver.GetHistory(), history.Options{SearchLinearizations: true})
	c.RequireNoError(report.GetError())
	if report.AcknowledgedWriteCount == 0 {
		c.t.Fatal("the history has no acknowledged write")
	}
	c.RunCommand("verify")
	return report
}
