package s3

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// findClientAddress returns the last address on the request's path that is not in trustedProxies.
// Each proxy appends its peer to X-Forwarded-For, so the client can forge only the entries before that address.
func findClientAddress(request *http.Request, trustedProxies []netip.Prefix) string {
	client := request.RemoteAddr
	peer, _ := netip.ParseAddrPort(client) // no network contains the zero address
	address := peer.Addr()
	for _, entry := range slices.Backward(strings.Split(strings.Join(request.Header["X-Forwarded-For"], ","), ",")) {
		if !slices.ContainsFunc(trustedProxies, func(network netip.Prefix) bool { return network.Contains(address.Unmap()) }) {
			break
		}
		var err error
		if address, err = netip.ParseAddr(strings.TrimSpace(entry)); err != nil {
			break
		}
		client = address.String()
	}
	return client
}
