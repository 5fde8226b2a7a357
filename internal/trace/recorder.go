package trace

import (
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/trace/tracepb"
)

const (
	// SessionTimeout is the longest pause between two reads of a session.
	SessionTimeout = 10 * time.Second
	// MaxSessions is the number of concurrent sessions.
	MaxSessions = 8
	// MaxRecords is the largest buffer of a session.
	MaxRecords = 1000

	maxTextBytes = 1024
)

// Recorder holds the sessions of a gateway. The zero value is ready for use.
type Recorder struct {
	isActive atomic.Bool
	mutex    sync.Mutex
	sessions map[uint64]*session
}

type session struct {
	request  *tracepb.ReadRequest
	response *tracepb.ReadResponse
	deadline time.Time
}

// IsActive reports whether Add may keep a record. A nil Recorder is never active.
func (r *Recorder) IsActive() bool { return r != nil && r.isActive.Load() }

// Add takes ownership of record, and buffers it for every session whose filter matches.
func (r *Recorder) Add(record *tracepb.Record) {
	for _, text := range []*string{&record.Bucket, &record.Key, &record.AccessKeyId, &record.Error} {
		// The copy does not keep the request's whole head in memory.
		*text = strings.ToValidUTF8(strings.Clone((*text)[:min(len(*text), maxTextBytes)]), "\uFFFD")
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deleteExpiredSessions()
	for _, session := range r.sessions {
		switch {
		case !matchFilter(session.request.Filter, record):
		case len(session.response.Records) < int(min(session.request.MaxRecords, MaxRecords)):
			session.response.Records = append(session.response.Records, record)
		default:
			session.response.DroppedCount++
		}
	}
}

// Read returns the records since the session's previous read, and starts the session if necessary.
// The caller does not modify the records.
func (r *Recorder) Read(request *tracepb.ReadRequest) (*tracepb.ReadResponse, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deleteExpiredSessions()
	response := &tracepb.ReadResponse{}
	if previous := r.sessions[request.SessionId]; previous != nil {
		response = previous.response
	} else if len(r.sessions) == MaxSessions {
		return nil, fmt.Errorf("the limit of %d concurrent traces is reached", MaxSessions)
	}
	if r.sessions == nil {
		r.sessions = map[uint64]*session{}
	}
	r.sessions[request.SessionId] = &session{request.CloneVT(), &tracepb.ReadResponse{}, time.Now().Add(SessionTimeout)}
	r.isActive.Store(true)
	return response, nil
}

func (r *Recorder) deleteExpiredSessions() {
	now := time.Now()
	maps.DeleteFunc(r.sessions, func(_ uint64, session *session) bool { return now.After(session.deadline) })
	if len(r.sessions) == 0 {
		r.isActive.Store(false)
	}
}

func matchFilter(filter *tracepb.Filter, record *tracepb.Record) bool {
	return (filter.GetOperation() == "" || strings.EqualFold(filter.Operation, record.Operation)) &&
		(filter.GetBucket() == "" || filter.Bucket == record.Bucket) &&
		(!filter.GetErrorsOnly() || record.Error != "" || record.Status >= http.StatusBadRequest) &&
		strings.HasPrefix(record.Key, filter.GetKeyPrefix()) && record.DurationNs >= filter.GetMinDurationNs()
}
