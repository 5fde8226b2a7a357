package harness

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/tristore/tristore/internal/config"
)

// HAProxy is the load balancer of one site of a cluster that serves HTTPS.
type HAProxy struct {
	// TemplatePath is that of deploy/haproxy.cfg.
	TemplatePath string
	// Directory is empty, and receives the configuration and the statistics socket.
	Directory     string
	Site, Address string
	Log           io.Writer
}

// SocketPath returns the path of the statistics socket.
func (p HAProxy) SocketPath() string { return filepath.Join(p.Directory, "socket") }

// Start runs HAProxy in front of the gateways of file. It does not wait for readiness.
func (p HAProxy) Start(file *config.Cluster) (stop func(), err error) {
	certificatePath := filepath.Join(p.Directory, "s3.pem")
	text, err := p.localizeConfig(file, certificatePath)
	if err != nil {
		return nil, err
	}
	configPath := filepath.Join(p.Directory, "haproxy.cfg")
	// HAProxy looks for the key beside the certificate.
	err = errors.Join(os.Symlink(file.S3.CertificateFile, certificatePath), os.Symlink(file.S3.KeyFile, certificatePath+".key"), os.WriteFile(configPath, []byte(text), 0o600))
	if err != nil {
		return nil, err
	}
	command := exec.Command("haproxy", "-db", "-n", "1000", "-f", configPath)
	command.Stdout = p.Log
	command.Stderr = p.Log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return func() {
		_ = command.Process.Kill() // fails if the process has already exited
		_ = command.Wait()         // reports the signal
	}, command.Start()
}

// localizeConfig returns the template with the names, addresses and files of the cluster, and no other change.
func (p HAProxy) localizeConfig(file *config.Cluster, certificatePath string) (string, error) {
	content, err := os.ReadFile(p.TemplatePath)
	if err != nil {
		return "", err
	}
	text := string(content)
	for original, replacement := range map[string]string{
		"user haproxy":                       "stats socket " + p.SocketPath(),
		"bind :443":                          "bind " + p.Address,
		"/etc/haproxy/s3.pem":                certificatePath,
		"/etc/ssl/certs/ca-certificates.crt": certificatePath,
		"verifyhost s3.example.com":          `verifyhost "tristore test"`,
	} {
		if !strings.Contains(text, original) {
			return "", fmt.Errorf("%s lacks %q", p.TemplatePath, original)
		}
		text = strings.ReplaceAll(text, original, replacement)
	}
	// The first server has the options of a local gateway, and the last those of a gateway in another site.
	serverPattern := regexp.MustCompile(`(?m)^ *server \S+ \S+ port \d+(.*\n)`)
	servers := serverPattern.FindAllStringSubmatch(text, -1)
	text = serverPattern.ReplaceAllString(text, "")
	if len(servers) == 0 || regexp.MustCompile(`(?m)^\s*server\b`).MatchString(text) {
		return "", fmt.Errorf("%s: expected every server as \"server NAME ADDRESS port PORT\"", p.TemplatePath)
	}
	for _, member := range file.Nodes {
		if member.S3Address == "" {
			continue
		}
		serverOptions := servers[len(servers)-1][1]
		if member.Site == p.Site {
			serverOptions = servers[0][1]
		}
		_, adminPort, err := net.SplitHostPort(member.AdminAddress)
		if err != nil {
			return "", err
		}
		text += fmt.Sprintf("    server %s %s port %s%s", member.Name, member.S3Address, adminPort, serverOptions)
	}
	return text, nil
}
