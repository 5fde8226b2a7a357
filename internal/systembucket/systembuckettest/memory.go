// Package systembuckettest has a system bucket for tests without a cluster.
package systembuckettest

import (
	"context"
	"crypto/md5"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tristore/tristore/internal/object"
)

// Memory implements systembucket.Bucket. It is safe for concurrent use.
type Memory struct {
	mutex   sync.Mutex
	objects map[string][]byte
}

// NewMemory returns an empty bucket.
func NewMemory() *Memory { return &Memory{objects: map[string][]byte{}} }

func computeETag(content []byte) string { return fmt.Sprintf("%x", md5.Sum(content)) }

// Put implements systembucket.Bucket.
func (m *Memory) Put(ctx context.Context, key string, content []byte, conditions object.Conditions) (string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current, exists := m.objects[key]
	switch {
	case ctx.Err() != nil:
		return "", ctx.Err()
	case conditions.IfMatch != "" && !exists:
		return "", object.ErrNoSuchKey
	case conditions.IfAbsent && exists, conditions.IfMatch != "" && conditions.IfMatch != computeETag(current):
		return "", object.ErrPreconditionFailed
	}
	m.objects[key] = slices.Clone(content)
	return computeETag(content), nil
}

// Get implements systembucket.Bucket.
func (m *Memory) Get(_ context.Context, key string) ([]byte, string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	content, exists := m.objects[key]
	if !exists {
		return nil, "", object.ErrNoSuchKey
	}
	return slices.Clone(content), computeETag(content), nil
}

// GetRange implements systembucket.Bucket.
func (m *Memory) GetRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	content, _, err := m.Get(ctx, key)
	content = content[min(offset, int64(len(content))):]
	return content[:min(length, int64(len(content)))], err
}

// List implements systembucket.Bucket.
func (m *Memory) List(_ context.Context, prefix, startAfter string, limit int) (page object.ListPage, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(m.objects)) {
		if key <= startAfter || !strings.HasPrefix(key, prefix) {
			continue
		}
		if len(page.Entries) == limit {
			page.IsTruncated = true
			break
		}
		page.Entries = append(page.Entries, object.ListEntry{Key: key, Size: int64(len(m.objects[key])), ETag: computeETag(m.objects[key])})
	}
	return page, nil
}

// Delete implements systembucket.Bucket.
func (m *Memory) Delete(_ context.Context, key string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.objects, key)
	return nil
}
