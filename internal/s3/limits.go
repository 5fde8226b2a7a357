package s3

import "time"

// The limits of the S3 API. docs/s3-compatibility.md or doc.go states each one; object sizes are in package object.
const (
	maxKeyBytes          = 1024
	maxUserMetadataBytes = 2 << 10
	maxStoredHeaderBytes = 8 << 10
	maxRequestHeadBytes  = 32 << 10
	maxFormFieldBytes    = 32 << 10
	maxPageEntries       = 1000
	maxBucketPageEntries = 10000
	maxDeleteKeys        = 1000
	maxCORSRules         = 100
	maxLifecycleRules    = 1000
	maxObjectTags        = 10
	maxBucketTags        = 50
	maxTagKeyLength      = 128
	maxTagValueLength    = 256
	maxRuleIDLength      = 255

	maxDefaultRetentionYears = 100
	maxRetainUntilYear       = 9998 // Rounding must leave a year of four digits.

	maxXMLBytes           = 4 << 20
	maxXMLDepth           = 32
	maxXMLAttributes      = 32
	maxXMLEqualsSigns     = 2 * maxKeyBytes
	maxConfigurationBytes = 64 << 10
	maxLifecycleBytes     = 512 << 10

	defaultMemoryLimit = 1 << 30
	// By default there is a connection for each memoryPerConnection of the memory limit, and at least
	// minDefaultConnections. About half of it is the connection's own: its stack, and its TLS and transfer buffers.
	memoryPerConnection   = 200 << 10
	minDefaultConnections = 1024

	requestHeadTimeout        = 20 * time.Second
	idleConnectionTimeout     = 2 * time.Minute
	transferStallTimeout      = 30 * time.Second
	minTransferBytesPerSecond = 2 << 10

	// A copy that has run for keepaliveDelay sends white space every keepaliveInterval.
	keepaliveDelay    = 5 * time.Second
	keepaliveInterval = time.Second

	// controlTimeout bounds a request's wait for the control group.
	controlTimeout = 10 * time.Second
)
