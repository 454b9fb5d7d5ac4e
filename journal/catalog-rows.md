# The catalog as rows

**Problem.** Buckets, users and keys were maps inside the control configuration. Every command cloned it through JSON, every replica
and node rewrote it, and every lease renewal after a change carried it. 160 buckets with 60 KB CORS documents took uploads to nearly zero
and a node to 2 GB.

| Option | Verdict |
|---|---|
| Send the log's commands to every node | Not built: it needs a second, snapshot path for nodes that fall behind |
| Attach a delta to each message | Not built: the sender must track each receiver, and renewals still grow with the catalog |
| Index the rows by the revision of their last change, and let a node pull pages | Chosen. A delta and a full copy are one scan, and it resumes from any source |

The rows are in copy-on-write B-trees. Applying a command took 0.19 ms with 10 buckets and 0.36 ms with 150,000 buckets and users,
on a busy machine.

A node adopts a configuration and its catalog together. Letting the catalog lag would have broken DeleteBucket, which relies on every
node of a later epoch knowing the deletion flag. Instead, a renewal extends the lease before the adoption if the epoch is the same and no key
has been revoked.

Three other things grew with the catalog or its rate of change:

- Replica moves were guarded by the configuration's revision, so a steady stream of bucket changes would have refused all of them.
- 1,024 remembered request IDs no longer covered a submitter's timeout. There are now 65,536, one in each row.
- Each node's status report carried every bucket name.

**Revocation.** A restart must not extend the minute for which an isolated node serves reads. A stored timestamp would make the bound depend on
the wall clock, so a restarted node serves nothing until its first renewal. The cost is that it loses the rest of that minute.

**The secrets key** is a file. Deriving it from each node's TLS key would have needed no migration step, but replacing all certificates
would then destroy every secret.

## A large catalog

These figures are from one run of 2 x 3 nodes on a 32-vCPU AMD EPYC machine that other work kept busy. 64 clients change the
catalog while one uploads small objects in sequence:
`go test -tags long ./test/operation -run LargeCatalog -v -catalog-size 100000`.

| Phase | Duration | Uploads a second | Slowest upload | Peak memory of a node |
|---|---|---|---|---|
| No change | 1 s | 108 | 26 ms | 45 MB |
| Create 100,000 buckets | 126 s | 103 | 108 ms | 335 MB |
| Set 160 CORS documents of 60 KB | 1.2 s | 118 | 37 ms | 431 MB |
| Create 100,000 users | 139 s | 107 | 82 ms | 474 MB |

In a later run with that catalog, a restarted control voter served after 4.9 s, and a node with an empty disk after 6.9 s.
