package release

// Versioning adds object versions, tags and lifecycle rules.
const Versioning = LocalParity
