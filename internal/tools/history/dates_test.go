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
