package pack

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

func TestAnyRangeOfABodyDecrypts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body := rapid.SliceOfN(rapid.Byte(), 16, 600).Draw(t, "body")
		start := rapid.IntRange(0, len(body)).Draw(t, "start")
		end := rapid.IntRange(start, len(body)).Draw(t, "end")
		first, second := make([]byte, len(body)), bytes.Clone(body)
		key := Encrypt(first, body)
		Encrypt(second, second)
		if bytes.Equal(first, body) || bytes.Equal(first, second) {
			t.Fatalf("ciphertext %x equals the body or a second ciphertext", first)
		}
		key.Decrypt(first[start:end], int64(start))
		if !bytes.Equal(first[start:end], body[start:end]) {
			t.Fatalf("range [%d, %d) = %x, expected %x", start, end, first[start:end], body[start:end])
		}
	})
}

func BenchmarkEncrypt4KiB(b *testing.B) {
	body := make([]byte, 4096)
	b.SetBytes(int64(len(body)))
	for b.Loop() {
		Encrypt(body, body)
	}
}
