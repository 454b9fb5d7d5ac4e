package testcluster

import (
	"time"

	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	requestTimeout       = 30 * time.Second
	finalReadConcurrency = 16
)

// NewDriver returns a driver that records requests to every node, and creates its bucket through primary.
func (c *Cluster) NewDriver(primary topology.Site) *workload.Driver {
	c.t.Helper()
	return c.NewDriverFor(map[topology.Site][]string{
		topology.ClusterA: c.GetEndpoints(topology.ClusterA),
		topology.ClusterB: c.GetEndpoints(topology.ClusterB),
	}, primary)
}

// NewDriverFor is NewDriver for the given endpoints of each cluster.
func (c *Cluster) NewDriverFor(endpoints map[topology.Site][]string, primary topology.Site) *workload.Driver {
	c.t.Helper()
	file := c.GetConfig()
	driver, err := workload.NewDriver(workload.Options{
		Endpoints: endpoints,
		Client: s3client.Options{
			Credentials: s3client.Credentials{AccessKeyID: file.Root.AccessKey, SecretAccessKey: file.Root.SecretKey, Region: file.S3.Region},
			Timeout:     requestTimeout,
		},
		Bucket: "workload",
	})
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
