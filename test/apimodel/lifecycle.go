package apimodel

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tristore/tristore/internal/history/payload"
)

// The first rule expires every object with expiredPrefix at the next scan. The second selects the modeled
// keys too, and is never due, so their histories fail the check if a scan deletes anything from them.
const (
	expiredPrefix          = "expired/"
	lifecycleConfiguration = `<LifecycleConfiguration>
<Rule><Status>Enabled</Status><Prefix>` + expiredPrefix + `</Prefix><Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration></Rule>
<Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration>
<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration></Rule>
</LifecycleConfiguration>`
	// minRuleLifetime leaves a scan the time to finish before DeleteKeys starts another one.
	minRuleLifetime = 15 * time.Second
)

func (w *Workload) createVersionedBucket() error {
	if err := w.sendToBucket(versionedBucket, http.MethodPut, "", nil, nil).getError(); err != nil {
		return err
	}
	const enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
	if err := w.sendToBucket(versionedBucket, http.MethodPut, "?versioning", nil, []byte(enabled)).getError(); err != nil {
		return err
	}
	if result := w.enableObjectLock(); result.status != http.StatusNotImplemented {
		return result.getError()
	}
	return nil
}

// putRules stores the rules again, which starts a scan.
func (w *Workload) putRules() error {
	return w.sendToBucket(versionedBucket, http.MethodPut, "?lifecycle", nil, []byte(lifecycleConfiguration)).getError()
}

// prepareExpiry returns a function that writes an object for the first rule, and starts a scan.
func (w *Workload) prepareExpiry(random *rand.Rand) func() {
	key := fmt.Sprint(expiredPrefix, random.IntN(activeKeyCount))
	body := payload.Generate(random.Uint64(), payload.MinimumSize)
	return func() {
		w.sendToBucket(versionedBucket, http.MethodPut, key, nil, body)
		_ = w.putRules() // checkExpiry repeats it.
	}
}

// checkExpiry returns an error while the first rule has not expired all of its objects.
func (w *Workload) checkExpiry() error {
	listed, result := w.listVersions(expiredPrefix)
	for _, entry := range listed {
		if !entry.IsLatest || entry.ETag == "" {
			continue
		}
		if time.Since(w.lastRuleTime) >= minRuleLifetime {
			if err := w.putRules(); err != nil {
				return err
			}
			w.lastRuleTime = time.Now()
		}
		return fmt.Errorf("the lifecycle rule has not expired key %q", entry.Key)
	}
	return result.getError()
}

func (w *Workload) deleteVersions(prefix string) error {
	for {
		listed, result := w.listVersions(prefix)
		if len(listed) == 0 {
			return result.getError()
		}
		var deletions errgroup.Group
		deletions.SetLimit(16)
		for _, entry := range listed {
			deletions.Go(func() error {
				path := entry.Key + "?versionId=" + entry.VersionID
				if strings.HasPrefix(entry.Key, lockedPrefix) && entry.ETag != "" {
					w.sendLegalHold(path, false) // After a failure, the deletion fails too.
				}
				return w.sendToBucket(versionedBucket, http.MethodDelete, path, nil, nil).getError()
			})
		}
		if err := deletions.Wait(); err != nil {
			return err
		}
	}
}
