package flow

// Refusal is the cause of a request that had no effect and may be sent again. The S3 API answers an
// error that wraps one with 503 SlowDown, and reports Reason in the message and in a metric label.
type Refusal struct {
	Reason  string
	Message string
}

func (r *Refusal) Error() string { return r.Message + " (" + r.Reason + ")" }

// Refusals lists every Refusal. docs/monitoring.md has the remedy for each.
var Refusals []*Refusal

func defineRefusal(reason, message string) *Refusal {
	refusal := &Refusal{Reason: reason, Message: message}
	Refusals = append(Refusals, refusal)
	return refusal
}

// Refusals for load.
var (
	ErrStorageOverloaded = defineRefusal("storage_overloaded", "the path from the gateway to the drives is overloaded")
	ErrReadsOverloaded   = defineRefusal("reads_overloaded", "reads overload the drives or the links from them")
	ErrGatewayOverloaded = defineRefusal("gateway_overloaded", "the processors of the gateway are overloaded")
	ErrRangeOverloaded   = defineRefusal("range_overloaded", "the index range of the key is overloaded")
	ErrMemoryExhausted   = defineRefusal("memory_exhausted", "the gateway has no free buffer memory")
	ErrConnectionLimit   = defineRefusal("connection_limit", "the gateway has too many connections")
)

// Refusals for faults and races.
var (
	ErrDrivesUnavailable  = defineRefusal("drives_unavailable", "too few drives are reachable")
	ErrDrivesFull         = defineRefusal("drives_full", "the drives are full")
	ErrIndexFull          = defineRefusal("index_full", "the index drives of the key's range are full")
	ErrRangeUnavailable   = defineRefusal("range_unavailable", "the index range of the key has no reachable leader")
	ErrControlUnavailable = defineRefusal("control_unavailable", "the control group has no reachable leader")
	ErrConcurrentChange   = defineRefusal("concurrent_change", "the object or its bucket was replaced during the request")
	ErrLeaseExpired       = defineRefusal("lease_expired", "the upload's epoch lease expired before its commit")
	ErrMasterKeyWrong     = defineRefusal("master_key_wrong", "the gateway's master-key.json is missing, or is not that of the cluster")
	ErrShuttingDown       = defineRefusal("shutting_down", "the gateway is shutting down")
	ErrTimeout            = defineRefusal("timeout", "a step of the request timed out")
)
