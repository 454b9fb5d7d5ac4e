package rowstore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestReadBodiesJoinsReadsAndOmitsCorruptBody(t *testing.T) {
	const rowCount, corruptKey = 200, "key-00003"
	r := newReplica(t)
	rows := makeRows(0, rowCount, "v1")
	r.putRows(rows)
	r.corruptBody(corruptKey)

	// The keys repeat, and some have no row.
	random := rand.New(rand.NewPCG(1, 0))
	keys, bodies := []string{corruptKey}, []Body{r.getBody(corruptKey)}
	for range rowCount {
		key := fmt.Sprintf("key-%05d", random.IntN(rowCount+20))
		keys, bodies = append(keys, key), append(bodies, r.getBody(key))
	}
	readCount := r.log.GetStatistics().DiskReadCount
	for index, data := range r.table.ReadBodies(bodies) {
		var expected []byte
		if value, exists := rows[keys[index]]; exists && keys[index] != corruptKey {
			expected = makeBody(value)
		}
		if !bytes.Equal(data, expected) {
			t.Errorf("the body of %s is %.20q, expected %.20q", keys[index], data, expected)
		}
	}
	if readCount = r.log.GetStatistics().DiskReadCount - readCount; readCount == 0 || readCount > rowCount/10 {
		t.Errorf("%d bodies took %d reads", len(bodies), readCount)
	}
}
