package tlsrecord

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
)

// The labels of the application secrets in the key log format.
const (
	clientSecretLabel = "CLIENT_TRAFFIC_SECRET_0"
	serverSecretLabel = "SERVER_TRAFFIC_SECRET_0"
)

// Session is the result of a handshake.
//
// A nonce must never repeat, so crypto/tls must not have used the keys. It sends no application data
// here, session tickets are disabled, and its connection is dropped without the alert that Close would send.
type Session struct {
	State             tls.ConnectionState
	ReadKey, WriteKey *Key
}

// RunClientHandshake performs the client's side of a TLS 1.3 handshake, and reads no byte after it.
func RunClientHandshake(conn net.Conn, config *tls.Config) (*Session, error) {
	return runHandshake(tls.Client, conn, config, serverSecretLabel, clientSecretLabel)
}

// RunServerHandshake performs the server's side of a TLS 1.3 handshake, and reads no byte after it.
func RunServerHandshake(conn net.Conn, config *tls.Config) (*Session, error) {
	return runHandshake(tls.Server, conn, config, clientSecretLabel, serverSecretLabel)
}

func runHandshake(newConn func(net.Conn, *tls.Config) *tls.Conn, conn net.Conn, config *tls.Config, readLabel, writeLabel string) (*Session, error) {
	secrets := secretsByLabel{}
	config = config.Clone()
	config.KeyLogWriter = secrets
	config.MinVersion = tls.VersionTLS13
	config.SessionTicketsDisabled = true
	tlsConn := newConn(&recordBoundedConn{Conn: conn}, config)
	if err := tlsConn.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	state := tlsConn.ConnectionState()
	readKey, readErr := deriveKey(state.CipherSuite, secrets[readLabel])
	writeKey, writeErr := deriveKey(state.CipherSuite, secrets[writeLabel])
	return &Session{State: state, ReadKey: readKey, WriteKey: writeKey}, errors.Join(readErr, writeErr)
}

// secretsByLabel is a key log in memory. crypto/tls has no other way to pass the secrets to a record layer.
type secretsByLabel map[string][]byte

// Write takes one line of the log.
func (s secretsByLabel) Write(line []byte) (int, error) {
	var label string
	var clientRandom, secret []byte
	if _, err := fmt.Sscanf(string(line), "%s %x %x\n", &label, &clientRandom, &secret); err != nil {
		return 0, fmt.Errorf("parse a line of the key log: %w", err)
	}
	s[label] = secret
	return len(line), nil
}

// recordBoundedConn ends each read at or before the end of a record. crypto/tls would otherwise buffer,
// and so lose, the records that follow the handshake.
type recordBoundedConn struct {
	net.Conn
	unreadHeader   []byte
	unreadBodySize int
}

// Read implements net.Conn.
func (c *recordBoundedConn) Read(output []byte) (int, error) {
	if len(c.unreadHeader) == 0 && c.unreadBodySize == 0 {
		header := make([]byte, headerSize)
		if _, err := io.ReadFull(c.Conn, header); err != nil {
			return 0, err
		}
		c.unreadHeader = header
		c.unreadBodySize = decodeRecordSize(header) - headerSize
	}
	if len(c.unreadHeader) > 0 {
		count := copy(output, c.unreadHeader)
		c.unreadHeader = c.unreadHeader[count:]
		return count, nil
	}
	count, err := c.Conn.Read(output[:min(len(output), c.unreadBodySize)])
	c.unreadBodySize -= count
	return count, err
}
