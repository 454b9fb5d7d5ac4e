package s3

import (
	"bytes"
	"crypto/md5"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPipelinedHashMatchesItsHash(t *testing.T) {
	data := make([]byte, minPipelinedOffset+3*hashSliceCount*hashSliceSize+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	expected := md5.Sum(data)
	pipelined := &pipelinedHash{Hash: md5.New()}
	for _, writeSize := range []int{1000, hashSliceSize, minPipelinedOffset + 1} {
		for part := range slices.Chunk(data, writeSize) {
			_, _ = pipelined.Write(part)
		}
		if actual := pipelined.Sum(nil); !bytes.Equal(actual, expected[:]) {
			t.Errorf("the digest after writes of %d bytes is %x, expected %x", writeSize, actual, expected)
		}
		pipelined.Reset()
	}
}

func TestAbandonedBodyReleasesItsPipeline(t *testing.T) {
	for index := range maxPipelineCount + 1 {
		reader := bodyReader{source: bytes.NewReader([]byte("ab")), expectedSize: 2, reusableMD5: &pipelinedHash{Hash: md5.New()}}
		reader.enableMD5()
		pipelined := reader.reusableMD5.(*pipelinedHash)
		pipelined.offset = minPipelinedOffset + 1
		if _, err := reader.Read(make([]byte, 1)); err != nil || pipelined.buffers == nil {
			t.Fatalf("body %d has no pipeline; error: %v", index, err)
		}
		reader.reset()
	}
}
