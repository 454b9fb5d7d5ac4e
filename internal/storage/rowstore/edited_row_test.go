package rowstore

import (
	"bytes"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestBodyOfAnEditedRowIsServedAndReusedOnlyIfItIsTheSame(t *testing.T) {
	for _, isSame := range []bool{true, false} {
		source, target, key := newReplica(t), newReplica(t), []byte("photo")
		target.store.options.HasSameBody = func(_, _, _ []byte) bool { return isSame }
		source.putRows(map[string]string{"photo": "original"})
		target.putRows(map[string]string{"photo": "original"})
		edited, batch := Row{Value: []byte("tagged"), Body: source.getBody("photo")}, source.table.NewBatch()
		batch.Set(key, edited.Value, edited.Body)
		require.NoError(t, batch.Commit())

		request := describeRow(key, edited)
		served, err := target.table.ServeBody(request.Encode(), func(_, _ uint32) []byte { return nil })
		require.NoError(t, err)
		imported, err := target.importFrom(source.newExport(), 100)
		require.NoError(t, err)
		require.NoError(t, imported.Commit())
		isServed, isReused := bytes.Equal(served, makeBody("original")), target.store.GetStatistics().ImportedBodyBytes == 0
		if isServed != isSame || isReused != isSame {
			t.Errorf("isServed is %t and isReused %t, expected %t", isServed, isReused, isSame)
		}
	}
}
