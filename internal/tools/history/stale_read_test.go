package history

import (
	"slices"
	"testing"
)

func TestStaleReadsAreReportedAndViolateOnlyAfterAPull(t *testing.T) {
	var (
		put1, put2      = makeWrite(Put, 1, 1, 1), makeWrite(Put, 2, 1, 2)
		delete1, acl1   = makeWrite(Delete, 0, 1, 3), makeWrite(PutACL, 1, 1, 4)
		newPut, newTags = makeWrite(Put, 4, 2, 1), makeWrite(PutTags, 5, 2, 2)
		newDelete       = makeWrite(Delete, 0, 2, 3)
	)
	for name, test := range map[string]struct {
		writes, seen          []Operation
		isStale               bool
		expectedMissedContent Version
	}{
		"current":              {[]Operation{put1, put2}, []Operation{put2}, false, 0},
		"missed overwrite":     {[]Operation{put1, put2, newTags}, []Operation{put1, newTags}, true, put2.GetLatestVersion()},
		"missed creation":      {[]Operation{put1}, nil, true, put1.GetLatestVersion()},
		"missed delete":        {[]Operation{put1, delete1}, []Operation{put1}, true, delete1.GetLatestVersion()},
		"missed revocation":    {[]Operation{put1, acl1}, []Operation{put1}, true, 0},
		"seen delete":          {[]Operation{put1, delete1}, nil, false, 0},
		"superseded upload":    {[]Operation{put1, newPut}, []Operation{newPut}, false, 0},
		"upload deleted later": {[]Operation{put1, newDelete}, nil, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			read, isStale, missedVersion := makePrimaryRead(2, false, test.seen...), false, Version(0)
			read.Pull = PullIncomplete
			report := checkSequence(Options{OnStaleRead: func(_, missedContent *Operation) {
				if isStale = true; missedContent != nil {
					missedVersion = missedContent.GetLatestVersion()
				}
			}}, append(slices.Clone(test.writes), read))
			if report.GetError() != nil || isStale != test.isStale || missedVersion != test.expectedMissedContent {
				t.Errorf("stale: %t, missed content: %v, error: %v", isStale, missedVersion, report.GetError())
			}
			read.Pull = PullMerged
			if report := checkSequence(Options{}, append(slices.Clone(test.writes), read)); (report.ViolationCount > 0) != test.isStale || report.PulledCount != 1 {
				t.Errorf("after a pull the report is %+v", report)
			}
		})
	}
}
