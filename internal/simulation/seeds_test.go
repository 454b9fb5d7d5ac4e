//go:build !long

package simulation

const defaultSeedCount = 6
