package replicator

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// keyTailHeader has the bytes of a key that its reserved name omits, in base64url. If the source version had that header, its
// value follows after a comma.
const keyTailHeader = "X-Amz-Meta-Tristore-Key"

// addKeyTail changes and returns header, which is that of an object under a reserved name of key.
func addKeyTail(header http.Header, key string) http.Header {
	if len(key) > maxEncodedBytes {
		tail := base64.RawURLEncoding.EncodeToString([]byte(key[maxEncodedBytes:]))
		header.Set(keyTailHeader, strings.Join(append([]string{tail}, header[keyTailHeader]...), ","))
	}
	return header
}

// removeKeyTail undoes addKeyTail for an object with name.
func removeKeyTail(header http.Header, name string) {
	if !isNameOfLongKey(name) {
		return
	}
	if _, former, hasFormer := strings.Cut(header.Get(keyTailHeader), ","); hasFormer {
		header.Set(keyTailHeader, former)
	} else {
		header.Del(keyTailHeader)
	}
}

// sortByKey returns the versions of names, a listing of reserved names, with their sourceKey and in its order.
// It buffers the long keys of one beginning. onUnknownKey receives each alias whose key no object states.
func (b *RemoteBucket) sortByKey(names *listing[*remoteVersion], onUnknownKey func(alias string, err error)) *listing[*remoteVersion] {
	return &listing[*remoteVersion]{fetchPage: func(ctx context.Context, _ int) ([]*remoteVersion, bool, error) {
		first, exists, err := names.peekAt(ctx, 0)
		if !exists {
			return nil, false, err
		}
		count := 1
		if key, _ := parseReservedName(first.key); !isNameOfLongKey(first.key) {
			first.sourceKey = key
		} else if count, err = b.readLongKeys(ctx, names, formatKeyName(key)+hashSeparator, onUnknownKey); err != nil {
			return nil, false, err
		}
		page := slices.Clone(names.buffered[:count])
		names.buffered = names.buffered[count:]
		slices.SortStableFunc(page, func(a, b *remoteVersion) int { return strings.Compare(a.sourceKey, b.sourceKey) })
		return page, true, nil
	}}
}

// readLongKeys buffers the next versions of names that begin with prefix, sets their sourceKey, and returns their count.
func (b *RemoteBucket) readLongKeys(ctx context.Context, names *listing[*remoteVersion], prefix string, onUnknownKey func(string, error)) (count int, _ error) {
	versionsByAlias := map[string][]*remoteVersion{}
	for ; ; count++ {
		version, exists, err := names.peekAt(ctx, count)
		if err != nil {
			return 0, err
		}
		if !exists || !strings.HasPrefix(version.key, prefix) {
			break
		}
		if _, suffix := parseReservedName(version.key); isNameOfLongKey(version.key) && version.sourceKey == "" {
			alias := strings.TrimSuffix(version.key, suffix)
			versionsByAlias[alias] = append(versionsByAlias[alias], version)
		}
	}
	for alias, versions := range versionsByAlias {
		var key string
		err := retryRestoreStep(ctx, func() (err error) {
			key, err = b.readLongKey(ctx, alias, versions)
			return err
		})
		if err != nil {
			if err := b.checkVersioning(ctx); err != nil { // An outage is no fault of the key.
				return 0, err
			}
			onUnknownKey(alias, err)
		}
		for _, version := range versions {
			version.sourceKey = key
		}
	}
	return count, nil
}

// readLongKey returns "" and no error if versions has only delete markers, or was deleted.
func (b *RemoteBucket) readLongKey(ctx context.Context, alias string, versions []*remoteVersion) (_ string, lastErr error) {
	beginning, _ := parseReservedName(alias)
	for _, version := range versions {
		if version.isDeleteMarker {
			continue
		}
		read := *version
		if err := b.readHeader(ctx, &read); err != nil {
			if getRemoteError(err).status != http.StatusNotFound {
				lastErr = err
			}
			continue
		}
		encoded, _, _ := strings.Cut(read.header.Get(keyTailHeader), ",")
		tail, _ := base64.RawURLEncoding.DecodeString(encoded) // The hash in the alias checks it.
		if key := beginning + string(tail); formatAlias(key) == alias {
			return key, nil
		}
		lastErr = fmt.Errorf("%w, and has altered the metadata %s", errUnusableName, keyTailHeader)
	}
	return "", lastErr
}
