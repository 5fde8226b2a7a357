package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/placement"
)

// MinMemoryLimit leaves room for a few stripes and the index's memtables.
const MinMemoryLimit = Size(128 << 20)

// namePattern keeps names usable in file names, host names, headers and logs.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)

// validator collects every problem of a file, so that one run reports them all.
type validator struct {
	problems []error
	// owners maps each resource that only one node or key may use to its first user.
	owners map[string]string
}

func (v *validator) report(format string, arguments ...any) {
	v.problems = append(v.problems, fmt.Errorf(format, arguments...))
}

func (v *validator) claim(resource, user string) {
	if owner, exists := v.owners[resource]; exists {
		v.report("%s and %s both use %s", owner, user, resource)
	}
	v.owners[resource] = user
}

func (v *validator) checkName(key, name string) {
	if err := validateName(key, name); err != nil {
		v.problems = append(v.problems, err)
	}
}

func validateName(key, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s is %q, expected letters, digits, '.', '_' and '-', starting with a letter or digit", key, name)
	}
	return nil
}

// checkPath refuses what a shell would expand or split, and the node would take literally.
func (v *validator) checkPath(key, path string) {
	if strings.HasPrefix(path, "~") || strings.ContainsAny(path, "$*?[") {
		v.report("%s is %q, but ~, variables and wildcards are not expanded; write the path in full", key, path)
	} else if strings.ContainsAny(path, ",;") || strings.Contains(path, " /") {
		v.report("%s is %q, which looks like several paths; write each as a string of its own", key, path)
	}
}

func isValidHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || (namePattern.MatchString(host) && strings.Trim(host, "0123456789.") != "")
}

func (c *Cluster) validate(v *validator) error {
	if c.ListenHost != "" && !isValidHost(c.ListenHost) {
		v.report("listen_host is %q, expected a host name or an IP address", c.ListenHost)
	}
	v.checkName("region", c.Region)
	if c.S3.Domain != "" {
		v.checkName("s3.domain", c.S3.Domain)
	}
	if (c.S3.CertificateFile == "") != (c.S3.KeyFile == "") {
		v.report("s3.certificate_file and s3.key_file must be set together")
	}
	settings, err := c.BuildSettings()
	if err != nil {
		v.problems = append(v.problems, err)
	}
	machineSites := make(map[string]string)
	for i := range c.Nodes {
		node := &c.Nodes[i]
		v.checkNode(i, node)
		if site, exists := machineSites[node.Machine]; exists && site != node.Site {
			v.report("machine %q is in both site %q and site %q", node.Machine, site, node.Site)
		}
		machineSites[node.Machine] = node.Site
	}
	if siteNames := c.SiteNames(); len(siteNames) != placement.SiteCount {
		v.report("the nodes name %d sites %q; surviving the loss of one site plus one drive needs exactly %d",
			len(siteNames), siteNames, placement.SiteCount)
	}
	if len(v.problems) > 0 {
		return errors.Join(v.problems...)
	}
	topology := c.BuildTopology()
	return errors.Join(topology.Validate(int(settings.GroupWidth)), topology.CheckRepackWidth(int(settings.RepackGroupWidth)))
}

func (v *validator) checkNode(index int, node *Node) {
	position := fmt.Sprintf("nodes[%d]", index)
	v.checkName(position+".name", node.Name)
	v.claim(fmt.Sprintf("the name %q", strings.ToLower(node.Name)), position)
	label := fmt.Sprintf("node %q", node.Name)
	if strings.EqualFold(node.Name, pki.AdminName) || strings.EqualFold(node.Name, pki.AuthorityName) || node.ID() == pki.AdminNodeID {
		v.report("%s: the name is reserved", label)
	}
	v.checkName(label+": site", node.Site)
	if node.MemoryLimit < MinMemoryLimit {
		v.report("%s: memory_limit is %v, expected at least %v", label, node.MemoryLimit, MinMemoryLimit)
	}
	if len(node.Roles) == 0 {
		v.report("%s: roles is empty; omit it to run all of %q", label, AllRoles())
	}
	for _, role := range node.Roles {
		if !slices.Contains(AllRoles(), role) {
			v.report("%s: roles contains %q, expected some of %q", label, role, AllRoles())
		}
	}
	v.checkRoleKey(label, "s3_address", node.S3Address != "", "the gateway role", node.HasRole(RoleGateway))
	v.checkRoleKey(label, "drives", len(node.Drives) > 0, "the storage role", node.HasRole(RoleStorage))
	v.checkRoleKey(label, "index_directory", node.IndexDirectory != "", "the index or control role",
		node.HasRole(RoleIndex) || node.HasRole(RoleControl))

	if host := v.checkAddress(label+" address", node, node.Address); net.ParseIP(host).IsUnspecified() {
		v.report("%s address is %q, which other nodes cannot dial; use listen_host to bind every interface", label, node.Address)
	}
	if node.S3Address != "" {
		v.checkAddress(label+" s3_address", node, node.S3Address)
	}
	if node.AdminAddress != "" {
		v.checkAddress(label+" admin_address", node, node.AdminAddress)
	}
	v.checkDirectories(label, node)
}

func (v *validator) checkRoleKey(label, key string, isSet bool, role string, hasRole bool) {
	if hasRole && !isSet {
		v.report("%s: %s is required by %s", label, key, role)
	} else if isSet && !hasRole {
		v.report("%s: %s is set, but roles lacks %s", label, key, role)
	}
}

func (v *validator) checkAddress(key string, node *Node, address string) (host string) {
	host, portText, err := net.SplitHostPort(address)
	if port, portErr := strconv.ParseUint(portText, 10, 16); err != nil || portErr != nil || !isValidHost(host) || port == 0 {
		v.report("%s is %q, expected HOST:PORT", key, address)
	} else if net.ParseIP(host).IsUnspecified() {
		v.claim(fmt.Sprintf("%s on machine %q", address, node.Machine), key)
	} else {
		v.claim(strings.ToLower(address), key)
	}
	return host
}

func (v *validator) checkDirectories(label string, node *Node) {
	for i, drive := range node.Drives {
		key := fmt.Sprintf("%s drives[%d]", label, i)
		if drive == "" {
			v.report("%s is empty", key)
		}
		v.claim(fmt.Sprintf("%s on machine %q", drive, node.Machine), key)
		for _, other := range append(slices.Clone(node.Drives), node.IndexDirectory) {
			if drive != "" && strings.HasPrefix(other, drive+"/") {
				v.report("%s: %s is inside drive %s", label, other, drive)
			}
		}
	}
	if node.IndexDirectory != "" {
		v.claim(fmt.Sprintf("%s on machine %q", node.IndexDirectory, node.Machine), label+" index_directory")
	}
}
