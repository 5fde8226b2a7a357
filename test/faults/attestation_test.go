package faults

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
)

var printedAttestationPattern = regexp.MustCompile(`(?m)tristore (admin attest .+ --confirm.*)$`)

// runPrintedAttestation waits until health prints an attest command, and passes it to a shell.
func (c *testCluster) runPrintedAttestation() {
	for index, m := range c.members {
		if m.running { // A node opens its admin listener after its stores.
			c.waitUntil(recoveryTimeout, func() error {
				connection, err := new(net.Dialer).DialContext(c.t.Context(), "tcp", c.Config.Nodes[index].AdminAddress)
				if err != nil {
					return err
				}
				return connection.Close()
			})
		}
	}
	var arguments string
	c.waitUntil(recoveryTimeout, func() error {
		output, _ := exec.CommandContext(c.t.Context(), executable, "admin", "health", "--config", c.Describe().ConfigPath).CombinedOutput()
		match := printedAttestationPattern.FindSubmatch(output)
		if match == nil {
			return fmt.Errorf("health names no attest command: %s", output)
		}
		arguments = string(match[1])
		return nil
	})
	command := exec.CommandContext(c.t.Context(), "sh", "-c", `"$TRISTORE" `+arguments)
	command.Env = append(os.Environ(), "TRISTORE="+executable)
	output, err := command.CombinedOutput()
	c.logEvent("%s:\n%s", arguments, output)
	c.requireSuccess(err)
}
