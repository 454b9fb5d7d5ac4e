package shard

import "testing"

func TestPurgeDeletesLocalUploadOfEitherCluster(t *testing.T) {
	for _, isConvertedBeforeSweep := range []bool{false, true} {
		link := newTestLink(t)
		link.a.startUpload(operationCreateLocalUpload)
		part := link.a.uploadPart(1, 1)
		link.b.run(&AdvanceEpoch{Epoch: 2})
		link.b.purgePrefix(testKey.Name)
		link.shipAll()
		if isConvertedBeforeSweep {
			link.a.run(&AdvanceEpoch{Epoch: 3})
			link.a.run(&ConvertUpload{Key: testKey, ID: testUploadID})
		}
		link.finishMaintenance()
		link.a.requireUpload(false)
		if _, isReferenced, err := loadBlob(link.a.table.Load(), part.Blob); err != nil || isReferenced {
			t.Errorf("the part of the purged upload is referenced: %t (error %v)", isReferenced, err)
		}
	}
}
