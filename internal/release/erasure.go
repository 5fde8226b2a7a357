package release

// ErasurePeriod adds the setting erasure_period, erasure requests and reports, and the erasure times of extents and stores.
const ErasurePeriod = LocalParity
