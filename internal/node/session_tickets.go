package node

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
)

// sessionTickets encrypts TLS session tickets. The key for TLS 1.3 is derived from the certificate's private
// key, so a client resumes its session on any gateway, also after a restart. A resumption in TLS 1.3 performs
// a new key exchange, so that key reveals no recorded traffic. In TLS 1.2 it would, and tickets
// therefore keep the random, rotating keys of each process.
type sessionTickets struct {
	shared, local tls.Config
}

func (t *sessionTickets) setCertificate(certificate *tls.Certificate) error {
	secret, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return err
	}
	key, err := hkdf.Key(sha256.New, secret, nil, "tristore session tickets 1", sha256.Size)
	if err != nil {
		return err
	}
	t.shared.SetSessionTicketKeys([][sha256.Size]byte{[sha256.Size]byte(key)})
	return nil
}

func (t *sessionTickets) selectKeys(connection tls.ConnectionState) *tls.Config {
	if connection.Version >= tls.VersionTLS13 {
		return &t.shared
	}
	return &t.local
}

func (t *sessionTickets) wrapSession(connection tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	return t.selectKeys(connection).EncryptTicket(connection, session)
}

func (t *sessionTickets) unwrapSession(ticket []byte, connection tls.ConnectionState) (*tls.SessionState, error) {
	return t.selectKeys(connection).DecryptTicket(ticket, connection)
}
