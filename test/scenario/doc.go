// Package scenario tests failures and procedures on running processes, through S3 and the command line.
package scenario
