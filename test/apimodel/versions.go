package apimodel

import (
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/history/payload"
)

// The state of a key in versionedBucket is the tokens of its versions, newest first and separated by spaces.
// The token of an object is its ETag. That of a delete marker is its version ID, or unacknowledgedMarker.
const (
	versionedBucket      = "apimodel-versions"
	unacknowledgedMarker = "marker"
	// maxUnresolvedVersionCount is below maxUnresolvedCount, because every order of writes gives another state.
	maxUnresolvedVersionCount = 4
)

// acknowledgedVersion is a version whose ID a response has shown.
type acknowledgedVersion struct{ id, token string }

func (v acknowledgedVersion) isDeleteMarker() bool { return v.id == v.token }

// getVersionedKey returns an object key that is no prefix of another one.
func (k *keyHistory) getVersionedKey() string { return k.name + "/object" }

func computeETag(body []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(body)) }

// prepareVersionRequest returns a function that sends a random request for the active versioned key.
func (w *Workload) prepareVersionRequest(random *rand.Rand) func() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.activeVersionedKey != nil && w.activeVersionedKey.unresolvedCount >= maxUnresolvedVersionCount {
		w.activeVersionedKey = nil
	}
	key := acquireHistory(&w.activeVersionedKey, &w.versionedKeys, "versioned")
	send := func() { _ = w.readVersionList(key) } // A failed read shows nothing.
	switch draw := random.IntN(100); {
	case draw < 35 || len(key.versions) == 0:
		body := payload.Generate(random.Uint64(), payload.MinimumSize+random.IntN(20_000))
		send = func() { w.addVersion(key, http.MethodPut, body) }
	case draw < 50:
		send = func() { w.addVersion(key, http.MethodDelete, nil) }
	case draw < 70:
		recent := key.versions[max(0, len(key.versions)-1-random.IntN(3))]
		send = func() { w.deleteVersion(key, recent) }
	case draw < 85:
		selected := key.versions[random.IntN(len(key.versions))]
		send = func() { _ = w.readVersion(key, selected) }
	}
	return func() {
		defer w.releaseKey(key)
		send()
	}
}

// addVersion sends a PUT, or a DELETE with a nil body.
func (w *Workload) addVersion(key *keyHistory, method string, body []byte) {
	result := w.sendToBucket(versionedBucket, method, key.getVersionedKey(), nil, body)
	added := acknowledgedVersion{id: result.header.Get("X-Amz-Version-Id"), token: unacknowledgedMarker}
	if body != nil {
		added.token = computeETag(body)
	} else if result.isSuccess() {
		added.token = added.id
	}
	w.recordWrite(key, result, step{description: "add-version", written: added.token, transition: func(state string) (bool, string) {
		return key.applyAddition(state, added.token, result.isSuccess())
	}})
	if result.isSuccess() && added.id == "" {
		w.recordViolation("%s: %s returned no version ID", key.name, method)
	} else if result.isSuccess() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		key.versions = append(key.versions, added)
	}
}

// applyAddition rejects at once the orders that a later listing would reject, so that the search does not
// try every position of every unacknowledged version. It accepts the same histories as a plain insertion.
func (k *keyHistory) applyAddition(state, token string, isAcknowledged bool) (isPossible bool, next string) {
	present := strings.Fields(state)
	isListed := false
	for _, listing := range k.listings {
		tokens := k.convertToTokens(listing)
		// Only unacknowledgedMarker can occur twice. Its oldest occurrences are those in state.
		olderCount := strings.Count(state, token)
		for index, listedToken := range slices.Backward(tokens) {
			if listedToken != token {
				continue
			}
			if olderCount == 0 {
				isListed = true
				if slices.ContainsFunc(tokens[index+1:], func(older string) bool { return !slices.Contains(present, older) }) {
					return false, state
				}
			}
			olderCount--
		}
	}
	// An unacknowledged version is never deleted, so one that no listing shows can follow all other steps.
	if !isAcknowledged && !isListed {
		return true, state
	}
	return true, strings.TrimSpace(token + " " + state)
}

func (k *keyHistory) convertToTokens(listing []listedVersion) (tokens []string) {
	for _, entry := range listing {
		switch {
		case entry.ETag != "":
			tokens = append(tokens, entry.ETag)
		case slices.Contains(k.versions, acknowledgedVersion{entry.VersionID, entry.VersionID}):
			tokens = append(tokens, entry.VersionID)
		default:
			tokens = append(tokens, unacknowledgedMarker)
		}
	}
	return tokens
}

func (w *Workload) deleteVersion(key *keyHistory, deleted acknowledgedVersion) {
	result := w.sendToBucket(versionedBucket, http.MethodDelete, key.getVersionedKey()+"?versionId="+deleted.id, nil, nil)
	w.recordWrite(key, result, step{description: "delete-version", written: deleted.token, transition: func(state string) (bool, string) {
		return true, strings.Join(slices.DeleteFunc(strings.Fields(state), func(token string) bool { return token == deleted.token }), " ")
	}})
}

// readVersion returns an error unless the response shows whether the version exists.
func (w *Workload) readVersion(key *keyHistory, selected acknowledgedVersion) error {
	result := w.sendToBucket(versionedBucket, http.MethodGet, key.getVersionedKey()+"?versionId="+selected.id, nil, nil)
	exists := result.isSuccess() || (selected.isDeleteMarker() && result.status == http.StatusMethodNotAllowed)
	if !exists && result.errorCode != "NoSuchVersion" {
		return result.getError()
	}
	if result.isSuccess() && computeETag(result.body) != selected.token {
		w.recordViolation("%s: version %s has a body with ETag %s, expected %s", key.name, selected.id, computeETag(result.body), selected.token)
	}
	w.recordStep(key, result, step{description: "get-version", written: selected.token, transition: func(state string) (bool, string) {
		return slices.Contains(strings.Fields(state), selected.token) == exists, state
	}})
	return nil
}

func (w *Workload) readVersionList(key *keyHistory) error {
	listed, result := w.listVersions(key.getVersionedKey())
	if !result.isSuccess() {
		return result.getError()
	}
	w.mutex.Lock()
	key.listings = append(key.listings, listed)
	w.mutex.Unlock()
	// The transition runs during the check, when every acknowledgment has arrived.
	w.recordStep(key, result, step{description: "list-versions", written: fmt.Sprint(listed), transition: func(state string) (bool, string) {
		return slices.Equal(key.convertToTokens(listed), strings.Fields(state)), state
	}})
	return nil
}

func (w *Workload) readAllVersions(key *keyHistory) error {
	for _, acknowledged := range key.versions {
		if err := w.repeatRead(func() error { return w.readVersion(key, acknowledged) }); err != nil {
			return err
		}
	}
	return w.repeatRead(func() error { return w.readVersionList(key) })
}

// repeatRead gives read one attempt per endpoint. Requests rotate over the endpoints, so with a site down no long
// sequence of them would succeed otherwise.
func (w *Workload) repeatRead(read func() error) error {
	err := read()
	for attempt := 1; err != nil && attempt < len(w.config.Endpoints); attempt++ {
		err = read()
	}
	return err
}

// listedVersion is a Version element or, without an ETag, a DeleteMarker element.
type listedVersion struct {
	Key, ETag string
	VersionID string `xml:"VersionId"`
	IsLatest  bool
}

// listVersions returns the first page of the versions with prefix.
func (w *Workload) listVersions(prefix string) ([]listedVersion, response) {
	result := w.sendToBucket(versionedBucket, http.MethodGet, "?versions&prefix="+prefix, nil, nil)
	var document struct {
		Elements []listedVersion `xml:",any"`
	}
	if err := xml.Unmarshal(result.body, &document); err != nil && result.isSuccess() {
		w.recordViolation("decode the versions with prefix %q: %v", prefix, err)
	}
	return slices.DeleteFunc(document.Elements, func(element listedVersion) bool { return element.Key == "" }), result
}
