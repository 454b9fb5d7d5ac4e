package history

import "testing"

func TestCheckFindsARepeatedDate(t *testing.T) {
	first, deletion, second, afterFailover := makeWrite(Put, 1, 1, 1), makeWrite(Delete, 2, 1, 2), makeWrite(Put, 3, 1, 3), makeWrite(Put, 4, 2, 1)
	for name, operations := range map[string][]Operation{
		"after a delete":    {first, makeRead(clusterA, first), deletion, second, makeRead(clusterA, second)},
		"after two seconds": {first, makeRead(clusterA, first), makeRead(clusterB, first), second, makeRead(clusterA, second)},
		"from the standby":  {first, makeRead(clusterB, first), afterFailover, makeFinalRead(clusterA, afterFailover), makeFinalRead(clusterB, afterFailover)},
	} {
		for increment, expectsViolation := range map[uint32]bool{0: true, 1: false} {
			for index := range operations {
				if read := &operations[index]; read.Kind == Get {
					read.Epoch, read.LastModified = 1, 1000+increment*uint32(read.Values[ContentIndex])
				}
			}
			report := checkSequence(Options{CheckDates: true}, operations)
			if err := report.GetError(); (err != nil) != expectsViolation {
				t.Errorf("%s, with dates that advance by %d s: the error is %v", name, increment, err)
			}
		}
	}
}

func TestCheckFindsAnEarlierDateOfDrainedContent(t *testing.T) {
	shipped, drained, tags := makeWrite(Put, 1, 1, 1), makeWrite(Put, 2, 1, 2), makeWrite(PutTags, 3, 2, 1)
	standbyRead := makeRead(clusterB, shipped)
	standbyRead.Epoch = 1
	for name, operations := range map[string][]Operation{
		"read before the failover":  {shipped, standbyRead, drained, makePrimaryRead(2, false, drained)},
		"edited after the failover": {shipped, drained, tags, makePrimaryRead(2, false, shipped, tags), makePrimaryRead(2, false, drained, tags)},
	} {
		for date, expectsViolation := range map[uint32]bool{999: true, 1001: false} {
			for index := range operations {
				if read := &operations[index]; read.Kind == Get {
					read.LastModified = 1000
				}
			}
			operations[len(operations)-1].LastModified = date
			report := checkSequence(Options{CheckDates: true}, operations)
			if err := report.GetError(); (err != nil) != expectsViolation {
				t.Errorf("%s, with the date %d after 1000: the error is %v", name, date, err)
			}
		}
	}
}

func TestCheckFindsA304ForOtherContent(t *testing.T) {
	first, deletion, second := makeWrite(Put, 1, 1, 1), makeWrite(Delete, 2, 1, 2), makeWrite(Put, 3, 1, 3)
	for validatedDate, expectsViolation := range map[uint32]bool{0: false, 1000: true, 1001: false} {
		earlier, later := makeRead(clusterA, first), makeRead(clusterA, second)
		earlier.LastModified, later.LastModified, later.ValidatedDate = 1000, 1000, validatedDate
		report := checkSequence(Options{CheckDates: true, LosesDeletedDates: true}, []Operation{first, earlier, deletion, second, later})
		if err := report.GetError(); (err != nil) != expectsViolation {
			t.Errorf("with a 304 for the date %d, the error is %v", validatedDate, err)
		}
	}
}
