package release

// MetadataRecovery adds recovery extents, their methods and header fields, and the setting checkpoint_period.
const MetadataRecovery = LocalParity
