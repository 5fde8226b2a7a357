// Package dashboard serves the operator's web page, which reads the API of package adminapi.
//
// Invariants:
//  1. The caller authenticates requests before the handler sees them.
//  2. The page loads nothing from another origin, and changes nothing in the cluster.
//  3. Text from the cluster enters the page only as text nodes. The Content-Security-Policy makes
//     the browser refuse every API that parses a string as HTML.
//
// docs/monitoring.md describes the sessions and the panels.
package dashboard
