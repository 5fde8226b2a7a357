package erasure

// MaxIngestWidth is the width of the widest groups to which gateways write. Those of WideWidths exceed it.
const MaxIngestWidth = 36
