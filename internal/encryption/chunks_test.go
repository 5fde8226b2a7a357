package encryption

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func encryptInPieces(random *rand.Rand, key *DataKey, plaintext []byte) (ciphertext []byte) {
	encryptor := key.NewEncryptor()
	for len(plaintext) > 0 {
		length := min(random.IntN(4)*ChunkSize, len(plaintext))
		ciphertext, plaintext = encryptor.Encrypt(ciphertext, plaintext[:length]), plaintext[length:]
	}
	return ciphertext
}

func decryptInPieces(random *rand.Rand, key *DataKey, ciphertext []byte, size, offset, length int64) (plaintext []byte, err error) {
	storedOffset, storedLength := LocateChunks(size, offset, length)
	decryptor := key.NewDecryptor(size, offset, length)
	for remaining := ciphertext[storedOffset:][:storedLength]; len(remaining) > 0; {
		piece := remaining[:min(1+random.IntN(3*ChunkSize), len(remaining))]
		remaining = remaining[len(piece):]
		output, err := decryptor.Decrypt(make([]byte, 0, decryptor.CountPendingBytes()+len(piece)), piece)
		if err != nil {
			return plaintext, err
		}
		plaintext = append(plaintext, output...)
	}
	return plaintext, nil
}

func TestRangeNeedsAtMostTwoMoreChunksWhateverThePieces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	content := make([]byte, 10*ChunkSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	choosePosition := func(limit int64) int64 { // Half of the positions are next to the end of a chunk.
		if position := random.Int64N(limit + 1); random.IntN(2) == 0 {
			return position
		}
		return min(max(random.Int64N(limit+1)/ChunkSize*ChunkSize+random.Int64N(3)-1, 0), limit)
	}
	for range 2000 {
		key := GenerateDataKey()
		size := max(choosePosition(int64(len(content))), 1)
		ciphertext := encryptInPieces(random, key, content[:size])
		if expected := key.NewEncryptor().Encrypt(nil, content[:size]); !bytes.Equal(ciphertext, expected) || int64(len(expected)) != ComputeStoredSize(size) {
			t.Fatalf("the ciphertext of %d bytes depends on its pieces, or has the wrong length %d", size, len(expected))
		}
		offset := choosePosition(size - 1)
		length := max(choosePosition(size)-offset, 1)
		actual, err := decryptInPieces(random, key, ciphertext, size, offset, length)
		if err != nil || !bytes.Equal(actual, content[offset:offset+length]) {
			t.Fatalf("%d bytes at offset %d of %d gave %d other bytes and error %v", length, offset, size, len(actual), err)
		}
		if _, storedLength := LocateChunks(size, offset, length); storedLength > ComputeStoredSize(length)+2*StoredChunkSize {
			t.Fatalf("%d bytes at offset %d need %d stored bytes", length, offset, storedLength)
		}
	}
}

func TestChangedCiphertextGivesAnErrorAndNoWrongByte(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	key := GenerateDataKey()
	content := bytes.Repeat([]byte{1}, 3*ChunkSize)
	intact := key.NewEncryptor().Encrypt(nil, content)
	flipped := bytes.Clone(intact)
	flipped[StoredChunkSize+5] ^= 1
	for name, ciphertext := range map[string][]byte{
		"a flipped bit":  flipped,
		"swapped chunks": slices.Concat(intact[:StoredChunkSize], intact[2*StoredChunkSize:], intact[StoredChunkSize:2*StoredChunkSize]),
		"another key":    GenerateDataKey().NewEncryptor().Encrypt(nil, content),
	} {
		actual, err := decryptInPieces(random, key, ciphertext, int64(len(content)), 0, int64(len(content)))
		if !errors.Is(err, ErrAuthentication) || !bytes.HasPrefix(content, actual) {
			t.Errorf("%s gave %d bytes and error %v, expected a prefix of the content and ErrAuthentication", name, len(actual), err)
		}
	}
}

func generateClusterKey(t *testing.T) *ClusterKey {
	masterKey := GenerateMasterKey(nil)
	id, wrapped, err := GenerateClusterKey(masterKey.ID(), mustSucceed(masterKey.DeriveWrappingKey(masterKey.ID())))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := masterKey.UnwrapClusterKey(id+1, wrapped); err == nil {
		t.Error("a cluster key was accepted under another ID")
	}
	return mustSucceed(GenerateMasterKey(masterKey).UnwrapClusterKey(id, wrapped))
}

func TestEnvelopeOpensOnlyIntactAndUnderItsKey(t *testing.T) {
	clusterKey := generateClusterKey(t)
	dataKey := GenerateDataKey()
	envelope := clusterKey.SealEnvelope(dataKey, plaintext)
	actualKey, attachment, err := clusterKey.OpenEnvelope(envelope)
	if err != nil || !bytes.Equal(actualKey.key, dataKey.key) || !bytes.Equal(attachment, plaintext) {
		t.Fatalf("the envelope gave the attachment %q and error %v, expected %q and the data key", attachment, err, plaintext)
	}
	if second := clusterKey.SealEnvelope(dataKey, plaintext); bytes.Equal(second[envelopeHeaderLength:], envelope[envelopeHeaderLength:]) {
		t.Error("two envelopes share a key stream")
	}
	if _, _, err := generateClusterKey(t).OpenEnvelope(envelope); !errors.Is(err, ErrAuthentication) {
		t.Errorf("another cluster key gave error %v, expected ErrAuthentication", err)
	}
	for offset := range envelope {
		damaged := bytes.Clone(envelope)
		damaged[offset] ^= 1
		for _, value := range [][]byte{damaged, envelope[:offset]} {
			if _, _, err := clusterKey.OpenEnvelope(value); err == nil {
				t.Errorf("an envelope of %d bytes with damage at offset %d was accepted", len(value), offset)
			}
		}
	}
}

func BenchmarkEncryptPhoto(b *testing.B) {
	photo := make([]byte, 160_000)
	ciphertext := make([]byte, 0, ComputeStoredSize(int64(len(photo))))
	b.SetBytes(int64(len(photo)))
	for b.Loop() {
		GenerateDataKey().NewEncryptor().Encrypt(ciphertext, photo)
	}
}
