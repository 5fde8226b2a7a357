// Package dashboard serves the operator's web page, which reads the API of package adminapi.
//
// Invariants:
//  1. The caller authenticates requests before the handler sees them.
//  2. The page loads nothing from another origin, and changes nothing in the cluster.
//  3. Text from the cluster enters the page only as text nodes. The Content-Security-Policy makes
//     the browser refuse every API that parses a string as HTML.
//
// # Sessions and panels
//
// A session can only read, and belongs to one tab and one node. Closing the tab discards it. It ends at sign-out,
// after 12 hours, when the node restarts, or when the node learns that its key is revoked. A node keeps its newest
// 1,000 sessions.
//
//   - Sites and drives. A square is a drive, filled by its usage. Click a node for its drives' paths, IDs and
//     failures. Above 48 nodes the squares shrink; the filter and Problems only bring the names back.
//   - Index load. A row is a range, in key order. A band that divides is a split. Point at a row, tap it, or use
//     the arrow keys for its whole keys.
//   - Hot prefixes are estimated from 64 written and 64 read keys of each range.
//   - History. The charts and the heat map begin at sign-in, survive a reload, and keep 15 minutes. Use Prometheus
//     for longer periods.
//   - Rates and latencies cover every request of about the last 5 s. Quantiles are within 5% of the time that
//     requests spent in the gateway, and omit responses with status 503. PUT includes POST forms and uploaded
//     parts.
//   - Splits are named by the first key of the range that split, which can be in an earlier bucket than the load.
//   - Shards of an object are looked up again every 5 s.
//   - Capacity takes the size of the objects from bucket usage.
//   - Stale data. If the serving node stops responding, the page turns gray within 4 s, names the node, and links
//     to others.
package dashboard
