package payload

import (
	"bytes"
	"compress/flate"
	"testing"
)

func TestFillMatchesGenerateAtEveryOffset(t *testing.T) {
	body := Generate(7, 100_000)
	for _, offset := range []int{0, 1, 7, 8, 9, 15, 16, 17, 32767, 32768, 99_999} {
		actual := make([]byte, min(40_000, len(body)-offset))
		if Fill(actual, 7, int64(offset)); !bytes.Equal(actual, body[offset:][:len(actual)]) {
			t.Errorf("Fill at offset %d differs from Generate", offset)
		}
	}
}

func TestVerifierAcceptsAnySegmentation(t *testing.T) {
	body := Generate(0x0102030405060708, 70_000)
	for _, pieceSize := range []int{1, 3, 8, 4097, len(body)} {
		var verifier Verifier
		scratch := make([]byte, 1000)
		for offset := 0; offset < len(body); offset += pieceSize {
			verifier.Update(body[offset:min(offset+pieceSize, len(body))], scratch)
		}
		if seed, valid := verifier.Result(); seed != 0x0102030405060708 || !valid || verifier.Size() != int64(len(body)) {
			t.Errorf("piece size %d: seed %x, valid %t, size %d", pieceSize, seed, valid, verifier.Size())
		}
	}
}

func TestIdentifyRejectsEveryFlippedByte(t *testing.T) {
	body := Generate(7, 300)
	for offset := range body {
		body[offset] ^= 1
		if _, valid := Identify(body); valid {
			t.Errorf("a flipped bit at offset %d was accepted", offset)
		}
		body[offset] ^= 1
	}
	if _, valid := Identify(body[:MinimumSize-1]); valid {
		t.Error("a body shorter than its seed was accepted")
	}
}

func TestBodiesAreIncompressibleTogether(t *testing.T) {
	var compressed bytes.Buffer
	compressor, _ := flate.NewWriter(&compressed, flate.BestCompression)
	for seed := range uint64(100) {
		_, _ = compressor.Write(Generate(seed+1, 1000))
	}
	if compressor.Close(); compressed.Len() < 99_000 {
		t.Errorf("100000 bytes compressed to %d", compressed.Len())
	}
}

func BenchmarkFill(b *testing.B) {
	body := make([]byte, 160_000)
	b.SetBytes(int64(len(body)))
	for b.Loop() {
		Fill(body, 7, 0)
	}
}
