// Package upgrade tests, on real processes, that this build opens the data of
// release 1.0.0, and that builds of two cluster versions run side by side.
package upgrade
