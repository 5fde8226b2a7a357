package s3client

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"mime/multipart"
	"net"
	"net/http"
	"net/url"
	"time"
)

const (
	// bandwidthShape is the shape of the Pareto distribution of bandwidths. From 20 KB/s to 2 MB/s, the mean is 82 KB/s.
	bandwidthShape = 1.1
	// packetInterval is the time that one read or write of a phone takes.
	packetInterval  = 100 * time.Millisecond
	presignLifetime = time.Hour
	// A stall or a disconnect happens at a random offset below maxFaultOffset, unless the exchange ends before it.
	maxFaultOffset = 256 << 10
)

// ErrDisconnected is the error of a request that a phone abandoned on purpose.
var ErrDisconnected = errors.New("the phone disconnected")

// PhoneConfig makes a client behave as phones do: each request is presigned, and has a new, slow connection.
type PhoneConfig struct {
	// Each connection has a bandwidth between these, most of them near the minimum.
	MinBytesPerSecond, MaxBytesPerSecond int64
	// FormShare is the fraction of single-part uploads that are POST forms.
	FormShare float64
	// StallShare is the fraction of connections that pause once, for StallDuration.
	StallShare    float64
	StallDuration time.Duration
	// DisconnectShare is the fraction of connections that close during the exchange.
	DisconnectShare float64
	// ResumeSessions enables TLS session resumption.
	ResumeSessions bool
}

func (p *PhoneConfig) validate() error {
	if p.MinBytesPerSecond <= 0 || p.MaxBytesPerSecond < p.MinBytesPerSecond {
		return fmt.Errorf("phone bandwidth is %d to %d bytes per second, expected a positive, ascending range", p.MinBytesPerSecond, p.MaxBytesPerSecond)
	}
	for _, share := range []float64{p.FormShare, p.StallShare, p.DisconnectShare} {
		if share < 0 || share > 1 {
			return fmt.Errorf("a share of phones is %g, expected 0 to 1", share)
		}
	}
	return nil
}

func (p *PhoneConfig) drawBandwidth() float64 {
	tail := math.Pow(float64(p.MinBytesPerSecond)/float64(p.MaxBytesPerSecond), bandwidthShape)
	return float64(p.MinBytesPerSecond) * math.Pow(1-rand.Float64()*(1-tail), -1/bandwidthShape)
}

// SetDisconnectTime makes every phone that is still transferring at deadline disconnect.
func (c *Client) SetDisconnectTime(deadline time.Time) { c.disconnectTime.Store(&deadline) }

// phoneSocket limits the bandwidth of a connection, and injects its stall or disconnect. Config.Timeout
// applies to each read and write, so that only the server's delays count.
type phoneSocket struct {
	net.Conn
	client              *Client
	bytesPerSecond      float64
	readyTime           time.Time
	bytesUntilFault     int
	stalls, disconnects bool
}

func (c *Client) newPhoneSocket(socket net.Conn) *phoneSocket {
	phone := c.config.Phone
	return &phoneSocket{Conn: socket, client: c, bytesPerSecond: phone.drawBandwidth(), bytesUntilFault: rand.IntN(maxFaultOffset),
		stalls: rand.Float64() < phone.StallShare, disconnects: rand.Float64() < phone.DisconnectShare}
}

// transferPacket reads or writes the bytes of at most one packetInterval.
func (s *phoneSocket) transferPacket(data []byte, transferBytes func([]byte) (int, error)) (int, error) {
	time.Sleep(time.Until(s.readyTime))
	if s.bytesUntilFault < 0 && s.stalls {
		s.stalls = false
		time.Sleep(s.client.config.Phone.StallDuration)
	}
	now := time.Now()
	deadline := s.client.disconnectTime.Load()
	if s.bytesUntilFault < 0 && s.disconnects || deadline != nil && now.After(*deadline) {
		return 0, ErrDisconnected
	}
	_ = s.SetDeadline(now.Add(s.client.config.Timeout)) // It fails only on a closed socket, as does the transfer.
	byteCount, err := transferBytes(data[:min(len(data), int(s.bytesPerSecond*packetInterval.Seconds())+1)])
	s.bytesUntilFault -= byteCount
	s.readyTime = time.Now().Add(time.Duration(float64(byteCount) / s.bytesPerSecond * float64(time.Second)))
	return byteCount, err
}

// Read implements net.Conn.
func (s *phoneSocket) Read(output []byte) (int, error) { return s.transferPacket(output, s.Conn.Read) }

// Write implements net.Conn.
func (s *phoneSocket) Write(data []byte) (sentBytes int, err error) {
	for sentBytes < len(data) && err == nil {
		var byteCount int
		byteCount, err = s.transferPacket(data[sentBytes:], s.Conn.Write)
		sentBytes += byteCount
	}
	return sentBytes, err
}

// buildPresignedRequest returns the bytes that precede and follow the request's document or payload.
func (c *Client) buildPresignedRequest(host string, request *request, now time.Time) (prefix, suffix []byte, err error) {
	const headFormat = "%s %s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\nContent-Length: %d\r\n"
	target := &url.URL{Host: host, Path: "/" + c.config.Bucket, RawQuery: request.query}
	if request.method == http.MethodPut && request.key != "" && request.query == "" && rand.Float64() < c.config.Phone.FormShare {
		fields, err := c.signer.PresignForm(c.config.Bucket, request.key, presignLifetime, now)
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		for name, value := range fields {
			err = errors.Join(err, form.WriteField(name, value))
		}
		_, fileErr := form.CreateFormFile("file", "photo.jpg")
		fileOffset := body.Len()
		err = errors.Join(err, fileErr, form.Close())
		prefix = fmt.Appendf(nil, headFormat+"Content-Type: %s\r\n\r\n%s", http.MethodPost, target.RequestURI(), host,
			int64(body.Len())+request.size, form.FormDataContentType(), body.Bytes()[:fileOffset])
		return prefix, body.Bytes()[fileOffset:], err
	}
	if request.key != "" {
		target.Path += "/" + request.key
	}
	err = c.signer.Presign(&http.Request{Method: request.method, URL: target, Host: host}, presignLifetime, now)
	return fmt.Appendf(nil, headFormat+"\r\n", request.method, target.RequestURI(), host, request.size+int64(len(request.document))), nil, err
}
