// Package migration tests "epochstore import" on real processes. The source is a second deployment, or the store at -source-endpoint.
package migration
