package main

import (
	"testing"

	"github.com/epochstore/epochstore/internal/admin"
)

func TestVerifyFailsIfAFragmentFileIsAbsent(t *testing.T) {
	for absentCount := range 2 {
		err := checkVerifyResult(&admin.VerifyResult{Agree: true, Bodies: &admin.BodyResult{AbsentFragmentCount: absentCount}})
		if (err != nil) != (absentCount > 0) {
			t.Errorf("with %d absent files, the error is %v", absentCount, err)
		}
	}
}
