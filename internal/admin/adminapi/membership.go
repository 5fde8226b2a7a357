package adminapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
)

// ScrapeTargetsPath lists the admin addresses of the nodes that are not removed. It needs no credentials.
const ScrapeTargetsPath = "/metrics/targets"

const (
	maxQueriedNodeCount = 8
	maxTargetsBytes     = 16 << 20
)

// ScrapeTarget is an element of the response that Prometheus's http_sd_configs expects.
type ScrapeTarget struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// checkMembership fails if the first other node that answers does not list URLs[position], which must then not
// receive the secret key. It passes if none answers, because the last running node must stay usable.
func (c *Client) checkMembership(ctx context.Context, position int) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	peerURLs := slices.Concat(c.URLs[position+1:], c.URLs[:position])
	peerURLs = peerURLs[:min(len(peerURLs), maxQueriedNodeCount)]
	results := make(chan []string, len(peerURLs))
	for _, url := range peerURLs {
		go func() { results <- c.listMemberAddresses(ctx, url) }()
	}
	for range peerURLs {
		if addresses := <-results; slices.Contains(addresses, extractAddress(c.URLs[position])) {
			return nil
		} else if addresses != nil {
			return fmt.Errorf("%s is not a member of the cluster; delete a removed node from the cluster file", c.URLs[position])
		}
	}
	return nil
}

// listMemberAddresses returns nil after a failure, and if the cluster knows the node at url by another address.
func (c *Client) listMemberAddresses(ctx context.Context, url string) (addresses []string) {
	response, err := c.sendAnonymousRequest(ctx, strings.TrimSuffix(url, "/")+ScrapeTargetsPath)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var targets []ScrapeTarget
	if response.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(response.Body, maxTargetsBytes)).Decode(&targets) != nil {
		return nil
	}
	for _, target := range targets {
		addresses = append(addresses, target.Targets...)
	}
	if !slices.Contains(addresses, extractAddress(url)) {
		return nil
	}
	return addresses
}

func extractAddress(url string) string {
	_, address, _ := strings.Cut(strings.TrimSuffix(url, "/"), "://")
	return address
}
