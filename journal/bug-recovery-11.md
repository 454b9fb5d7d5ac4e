# recovery-11: a disk under two paths never retired

- Class: HANG
- State: fixed
- Found by: an independent test of recovery
- Test: `TestDiskIsInServiceUnderOnePathOnly` (internal/pack/disk)
- Cost: none

`disk add` accepted a symbolic link to a disk in service. The disk was then listed twice, and `disk retire` did not end under load.

The set compared paths as strings, and a process can take its own `fcntl` lock twice. It now attaches each disk ID in one directory at a time, and refuses another with an error that names the first.
A lookup by ID prefers the attached directory: it used to return the old path of a disk that had been mounted elsewhere (`TestDiskThatMovesToAnotherPathIsFoundThere`).
