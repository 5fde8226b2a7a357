package tlsrecord

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/pki"
)

type bufferedSource struct{ *bufio.Reader }

func (s bufferedSource) Discard(size int) { _, _ = s.Reader.Discard(size) }

func newTestReader(input io.Reader, key *Key) *Reader {
	return NewReader(bufferedSource{bufio.NewReaderSize(input, MaxRecordSize)}, key)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func issueCredentials(t *testing.T) *pki.Credentials {
	directory := t.TempDir()
	authority, err := pki.OpenAuthority(directory)
	requireNoError(t, err)
	_, err = authority.IssueCertificate("node", 1, nil)
	requireNoError(t, err)
	credentials, err := pki.LoadCredentials(directory, "node", 1)
	requireNoError(t, err)
	return credentials
}

// The peer is crypto/tls, and sends back what it receives.
func TestRecordsInteroperateWithTheStandardLibrary(t *testing.T) {
	credentials := issueCredentials(t)
	expected := make([]byte, 3*writeBufferSize)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(expected)
	clear(expected[:2*maxContentSize]) // Zeros at the end of the content are no padding.
	for _, isClient := range []bool{true, false} {
		conn, peerConn := net.Pipe()
		defer conn.Close()
		peer := tls.Client(peerConn, credentials.ClientConfig(1))
		config := credentials.ServerConfig()
		runLocalHandshake := RunServerHandshake
		if isClient {
			peer = tls.Server(peerConn, credentials.ServerConfig())
			config = credentials.ClientConfig(1)
			runLocalHandshake = RunClientHandshake
		}
		go func() {
			_, _ = io.Copy(peer, peer)
			peerConn.Close()
		}()
		session, err := runLocalHandshake(conn, config)
		requireNoError(t, err)
		t.Log(tls.CipherSuiteName(session.State.CipherSuite))
		go func() {
			writer := NewWriter(conn, session.WriteKey)
			remaining := expected
			for _, size := range []int{1, 24, maxContentSize - 1, maxContentSize, maxContentSize + 1, len(expected)} {
				count, _ := writer.Write(remaining[:min(size, len(remaining))]) // The reader reports a failure.
				_ = writer.Flush()
				remaining = remaining[count:]
			}
		}()
		reader := newTestReader(conn, session.ReadKey)
		var actual []byte
		readSizes := []int{1, 100, maxContentSize, maxContentSize + 1, 50_000}
		for index := 0; len(actual) < len(expected); index++ {
			output := make([]byte, readSizes[index%len(readSizes)])
			count, err := reader.Read(output)
			requireNoError(t, err)
			actual = append(actual, output[:count]...)
		}
		if !bytes.Equal(actual, expected) {
			t.Errorf("isClient %v: the peer returned other bytes", isClient)
		}
	}
}

// crypto/tls selects ChaCha20 only in a process that has no AES instructions.
func TestRecordsInteroperateWithoutAESInstructions(t *testing.T) {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^TestRecordsInteroperateWithTheStandardLibrary$")
	command.Env = append(os.Environ(), "GODEBUG=cpu.aes=off")
	if output, err := command.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("CHACHA20")) {
		t.Fatalf("the test process returned error %v, expected a pass with ChaCha20:\n%s", err, output)
	}
}

func TestHandshakeReadsStopAtTheEndOfARecord(t *testing.T) {
	const firstRecord, secondRecord = headerPrefix + "\x00\x03abc", headerPrefix + "\x00\x01d"
	conn, peerConn := net.Pipe()
	go func() {
		_, _ = io.WriteString(peerConn, firstRecord+secondRecord)
		peerConn.Close()
	}()
	output := make([]byte, 100)
	count, err := io.ReadAtLeast(&recordBoundedConn{Conn: conn}, output, len(firstRecord))
	requireNoError(t, err)
	remainder, err := io.ReadAll(conn)
	if err != nil || string(output[:count]) != firstRecord || string(remainder) != secondRecord {
		t.Fatalf("read %q and left %q with error %v, expected %q and %q", output[:count], remainder, err, firstRecord, secondRecord)
	}
}

func TestInvalidRecordsEndTheStream(t *testing.T) {
	newKey := func(sequenceNumber uint64) *Key {
		key, err := deriveKey(tls.TLS_AES_128_GCM_SHA256, make([]byte, 32))
		requireNoError(t, err)
		key.sequenceNumber = sequenceNumber
		return key
	}
	sealRecord := func(sequenceNumber uint64, plaintext string) []byte {
		key := newKey(sequenceNumber)
		header := append([]byte(headerPrefix), 0, byte(len(plaintext)+tagSize))
		return key.aead.Seal(slices.Clone(header), key.takeNonce(), []byte(plaintext), header)
	}
	// An empty and a padded record precede the invalid one.
	validRecords := slices.Concat(sealRecord(0, "\x17"), sealRecord(1, "valid\x17\x00\x00"))
	modified := sealRecord(2, "data\x17")
	modified[headerSize] ^= 1
	for name, test := range map[string]struct {
		record        []byte
		expectedError string
	}{
		"modified":     {modified, "authentication failed"},
		"replayed":     {sealRecord(1, "valid\x17\x00\x00"), "authentication failed"},
		"omitted":      {nil, "authentication failed"},
		"without tag":  {[]byte(headerPrefix + "\x00\x01a"), "authentication failed"},
		"too long":     {[]byte(headerPrefix + "\x40\x12"), "has header 1703034012"},
		"unprotected":  {[]byte("\x15\x03\x03\x00\x02\x01\x00"), "has header 1503030002"},
		"truncated":    {[]byte(headerPrefix + "\x01\x00"), "EOF"},
		"only padding": {sealRecord(2, "\x00\x00"), "no content type"},
		"key update":   {sealRecord(2, "\x18\x00\x00\x01\x00\x16"), "content type 22"},
		"alert":        {sealRecord(2, "\x02\x2a\x15"), "remote error: tls: bad certificate"},
	} {
		reader := newTestReader(bytes.NewReader(slices.Concat(validRecords, test.record, sealRecord(3, "later\x17"))), newKey(0))
		actual, err := io.ReadAll(reader)
		if string(actual) != "valid" || err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: read %q with error %v, expected %q and %q", name, actual, err, "valid", test.expectedError)
		}
		if count, laterErr := reader.Read(make([]byte, 100)); count != 0 || !errors.Is(laterErr, err) {
			t.Errorf("%s: a later read returned %d bytes and error %v, expected the first error", name, count, laterErr)
		}
	}
}
