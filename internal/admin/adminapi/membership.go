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

// StaleMapHeader marks the targets of a node that does not reach control, and so may have missed a removal.
const StaleMapHeader = "X-Tristore-Stale-Map"

const (
	maxQueriedNodeCount = 8
	maxTargetsBytes     = 16 << 20
)

// ScrapeTarget is an element of the response that Prometheus's http_sd_configs expects.
type ScrapeTarget struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// checkMembership fails if another node omits URLs[position] before one with a current map lists it. That URL must then
// not receive the secret key. It passes if neither happens, because the last running node must stay usable.
func (c *Client) checkMembership(ctx context.Context, position int) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	peerURLs := slices.Concat(c.URLs[position+1:], c.URLs[:position])
	peerURLs = peerURLs[:min(len(peerURLs), maxQueriedNodeCount)]
	results := make(chan memberList, len(peerURLs))
	for _, url := range peerURLs {
		go func() { results <- c.listMembers(ctx, url) }()
	}
	for range peerURLs {
		switch members := <-results; {
		case members.addresses == nil:
		case !slices.Contains(members.addresses, extractAddress(c.URLs[position])):
			return fmt.Errorf("%s is not a member of the cluster; delete a removed node from the cluster file", c.URLs[position])
		case !members.isStale:
			return nil
		}
	}
	return nil
}

type memberList struct {
	addresses []string
	isStale   bool
}

// listMembers returns no addresses after a failure, and if the cluster knows the node at url by another address.
func (c *Client) listMembers(ctx context.Context, url string) memberList {
	response, err := c.sendAnonymousRequest(ctx, strings.TrimSuffix(url, "/")+ScrapeTargetsPath)
	if err != nil {
		return memberList{}
	}
	defer response.Body.Close()
	var targets []ScrapeTarget
	if response.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(response.Body, maxTargetsBytes)).Decode(&targets) != nil {
		return memberList{}
	}
	var addresses []string
	for _, target := range targets {
		addresses = append(addresses, target.Targets...)
	}
	if !slices.Contains(addresses, extractAddress(url)) {
		return memberList{}
	}
	return memberList{addresses: addresses, isStale: response.Header.Get(StaleMapHeader) != ""}
}

func extractAddress(url string) string {
	_, address, _ := strings.Cut(strings.TrimSuffix(url, "/"), "://")
	return address
}
