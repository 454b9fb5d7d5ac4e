// Package keysearch runs every short history of one key through two clusters, and compares them with a single store.
//
// Each cluster is one node with the real S3 server, gateway, shard, replication and maintenance, in virtual time.
// The search replaces only the control group and the link, so that it decides when an epoch ends and
// when each replication message arrives. The package has only tests.
package keysearch
