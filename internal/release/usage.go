package release

// UsageReports adds the usage of buckets, the hot prefixes of ranges, and the index status STORE_FULL.
const UsageReports = LocalParity
