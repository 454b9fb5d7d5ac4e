// Package conditional parses and evaluates the headers of conditional requests and range requests.
package conditional
