// Package chaos runs a deployment of real processes under load and seeded
// faults, records every request and reply, and checks the record against the
// guarantees P1 to P4.
//
// A seed fixes the cluster's size, the sequence of faults and their parameters.
// It does not fix the interleaving of the processes.
//
// Clients on both clusters send every kind of write and read, with and without conditions. They use hot keys,
// and keys that they soon stop writing, so that no later write hides a lost one. They also purge prefixes, keep
// multipart uploads open, use a versioned bucket and race uploads against DeleteBucket.
//
// A disk fault starts only when every replica has caught up, because the loss of two copies of a shard is
// outside the guarantees.
//
// A run passes if all of these hold:
//
//   - The checker finds no violation, every conditional write saw the write before it, and no node exits on its own.
//   - A key's final Last-Modified follows every date given for its other contents.
//   - Drained uploads are listed, and superseded ones can be restored.
//   - The deployment recovers within a minute of the last fault, and drains within another.
//   - Each cluster lists exactly the keys that it serves, no bucket that acknowledged an upload was deleted,
//     and "epochstore verify --bodies" succeeds.
//   - With the link cut and the pack disks of two nodes destroyed, each cluster reads every body.
package chaos
