package checksum

import (
	"bytes"
	"encoding/hex"
	"testing"

	"pgregory.net/rapid"
)

func computeDigest(algorithm *Algorithm, data []byte) []byte {
	hash := algorithm.NewHash()
	hash.Write(data)
	return hash.Sum(nil)
}

// The check values of the CRC catalogue and of xxHash fix the polynomials and the byte order.
func TestDigestsMatchCheckValues(t *testing.T) {
	for _, test := range []struct{ name, input, expected string }{
		{"crc32", "123456789", "cbf43926"},
		{"crc32c", "123456789", "e3069283"},
		{"crc64nvme", "123456789", "ae8b14860a799888"},
		{"xxhash64", "", "ef46db3751d8e999"},
		{"xxhash3", "", "2d06800538d394c2"},
		{"xxhash128", "", "99aa06d3014798d86001c324468d497f"},
	} {
		if actual := hex.EncodeToString(computeDigest(FindAlgorithm(test.name), []byte(test.input))); actual != test.expected {
			t.Errorf("%s(%q) = %s, expected %s", test.name, test.input, actual, test.expected)
		}
	}
}

func TestCombineEqualsCRCOfConcatenation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		algorithm := FindAlgorithm(rapid.SampledFrom([]string{"CRC32", "CRC32C", "CRC64NVME"}).Draw(t, "algorithm"))
		parts := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 3000), 1, 5).Draw(t, "parts")
		var combined []byte
		for _, part := range parts {
			combined = algorithm.Combine(combined, computeDigest(algorithm, part), int64(len(part)))
		}
		if expected := computeDigest(algorithm, bytes.Join(parts, nil)); !bytes.Equal(combined, expected) {
			t.Fatalf("combined %s = %x, expected %x", algorithm.Name, combined, expected)
		}
	})
}
