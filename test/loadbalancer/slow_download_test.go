//go:build haproxy

package loadbalancer

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

// minDownloadRate is the documented rate, in bytes per second, at which a client must read.
const minDownloadRate = 8000

func readSetting(t *testing.T, path, name string) int {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	match := regexp.MustCompile(`(?m)^ *` + regexp.QuoteMeta(name) + ` (\d+)`).FindSubmatch(text)
	if match == nil {
		t.Fatalf("%s does not set %s", path, name)
	}
	value, _ := strconv.Atoi(string(match[1]))
	return value
}

// Linux doubles the sizes of both buffers, but not the limit of unsent bytes. A gateway waits about 45 s for the buffers to drain.
func TestHAProxyBuffersDrainBeforeTheGatewayTimesOut(t *testing.T) {
	const path = "../../deploy/haproxy.cfg"
	unsentBytes := max(2*readSetting(t, path, "tune.sndbuf.client"), readSetting(t, path, "tune.notsent-lowat.client"))
	bufferedBytes := unsentBytes + 2*readSetting(t, path, "tune.rcvbuf.server")
	if seconds := bufferedBytes / minDownloadRate; seconds > 45 {
		t.Errorf("a slow client needs %d s for the buffers, expected at most 45", seconds)
	}
}

// The kernel wakes nginx when a third of the send buffer, which grows to 4 MiB, is free.
func TestNginxWaitsUntilItsSendBufferDrains(t *testing.T) {
	const drainSeconds = 4 << 20 / 3 / minDownloadRate
	if timeout := readSetting(t, "../../docs/deployment.md", "send_timeout"); timeout < drainSeconds {
		t.Errorf("send_timeout is %d s, expected at least %d", timeout, drainSeconds)
	}
}
