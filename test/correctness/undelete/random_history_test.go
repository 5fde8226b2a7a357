package undelete

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/correctness/fixture"
)

var (
	firstSeed = flag.Uint64("undelete.first-seed", 0, "the first seed of TestUndeleteMatchesTheModel")
	seedCount = flag.Uint64("undelete.seed-count", uint64(len(bucketHistories)), "the number of seeds of TestUndeleteMatchesTheModel")
	keyCount  = flag.Int("undelete.key-count", 12, "the number of keys of each seed of TestUndeleteMatchesTheModel")
)

// bucketHistories lists the changes of the bucket before and after --time. Random edits of every key precede and follow each.
var bucketHistories = []string{
	"|", "Enabled |", "Enabled Suspended |", "Enabled Locked |", "| Enabled", "Suspended | Enabled Suspended", "| Recreated", "Enabled | Recreated Locked",
}

// undeleteOptions has the combinations of --overwrite and --latest. Each has its own keys, which start with its index.
var undeleteOptions = []recovery.UndeleteRequest{{}, {Overwrites: true}, {RestoresLatest: true}, {Overwrites: true, RestoresLatest: true}}

func TestUndeleteMatchesTheModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomHistory(t, seed) })
		})
	}
}

func runRandomHistory(t *testing.T, seed uint64) {
	m := &historyModel{Fixture: fixture.New(t, testcluster.Options{Seed: 1, NodesPerSite: 3, DrivesPerNode: 2}), random: rand.New(rand.NewPCG(seed, 0))}
	for index := range *keyCount {
		m.keys = append(m.keys, &modelKey{name: fmt.Sprintf("%d-%02d", index%len(undeleteOptions), index)})
	}
	var since time.Time
	history := bucketHistories[seed%uint64(len(bucketHistories))]
	m.editKeys(2)
	for change := range strings.FieldsSeq(history) {
		if change == "|" {
			since = m.markTime()
			m.editKeys(3)
		} else {
			m.changeBucket(change)
		}
		m.editKeys(3)
	}
	for optionIndex, request := range undeleteOptions {
		request.Since, request.Destination = since, fmt.Sprint("restored", optionIndex)
		check := undeleteCheck{historyModel: m, request: request, isVersioned: m.hadVersions || m.random.IntN(2) == 0}
		check.hasDefaultRetention = check.isVersioned && m.random.IntN(2) == 0
		m.requireSuccess(http.MethodPut, request.Destination, "", "")
		if check.isVersioned {
			m.requireSuccess(http.MethodPut, request.Destination, "?versioning", fixture.EnableVersioning)
		}
		if check.hasDefaultRetention {
			m.requireSuccess(http.MethodPut, request.Destination, "?object-lock", defaultRetention)
		}
		check.checkKeys()
	}
	if m.hadVersions && (m.status == "" || m.random.IntN(2) == 0) {
		m.changeBucket("Enabled")
	}
	for optionIndex, request := range undeleteOptions {
		request.Since, request.Prefix = since, fmt.Sprint(optionIndex)
		check := undeleteCheck{historyModel: m, request: request, isVersioned: m.status != "", hasDefaultRetention: m.isLocked}
		check.mayLackPositions, check.isSuspended = strings.Contains(history, "Recreated"), m.status == "Suspended"
		check.checkKeys()
	}
}

// undeleteCheck compares one request with the promises of docs/recovery.md.
type undeleteCheck struct {
	*historyModel
	request recovery.UndeleteRequest
	// The remaining fields describe the destination. mayLackPositions reports that it was created again and written.
	isVersioned, isSuspended, hasDefaultRetention, mayLackPositions bool
}

// keyResult is the effect of undelete on one key.
type keyResult struct {
	before, after versionList
	outcomes      []recovery.UndeletedObject
}

func (r keyResult) hasOutcome(matches func(recovery.UndeletedObject) bool) bool {
	return slices.ContainsFunc(r.outcomes, matches)
}

func (c undeleteCheck) runUndelete(isDryRun bool) map[string][]recovery.UndeletedObject {
	client := c.NewRecoveryClient()
	defer client.Close()
	request := c.request
	request.Bucket, request.IsDryRun, request.ScratchFS, request.ScratchDirectory = testcluster.Bucket, isDryRun, vfs.NewMem(), "scratch"
	outcomes := map[string][]recovery.UndeletedObject{}
	gaps, err := client.Undelete(c.T.Context(), request, func(outcome recovery.UndeletedObject) { outcomes[outcome.Key] = append(outcomes[outcome.Key], outcome) })
	if err != nil || len(gaps) > 0 {
		c.T.Fatalf("undelete gave the gaps %q and the error %v", gaps, err)
	}
	return outcomes
}

func (c undeleteCheck) checkKeys() {
	dryOutcomes, outcomes := c.runUndelete(true), c.runUndelete(false)
	if !c.request.Overwrites { // A repeated run changes nothing.
		for key, repeated := range c.runUndelete(false) {
			if slices.ContainsFunc(repeated, isRestored) {
				c.T.Errorf("a second run of %+v gave key %s the outcomes %+v, expected no restoration", c.request, key, repeated)
			}
		}
	}
	for _, key := range c.keys {
		if !strings.HasPrefix(key.name, c.request.Prefix) {
			continue
		}
		result := keyResult{after: c.readVersions(cmp.Or(c.request.Destination, testcluster.Bucket), key.name), outcomes: outcomes[key.name]}
		if c.request.Destination == "" {
			result.before = key.versions
		}
		violation := cmp.Or(c.checkCurrentObject(key, result), c.checkRemovedVersions(key, result), c.checkOtherVersions(key, result))
		if !c.isSuspended && !c.mayLackPositions && !slices.Equal(dryOutcomes[key.name], result.outcomes) {
			violation = cmp.Or(violation, fmt.Sprintf("the dry run gave %+v", dryOutcomes[key.name]))
		}
		if violation != "" {
			c.T.Errorf("%s\n%s after %v with overwrite=%t latest=%t to=%q\nbefore %v\nafter %v\noutcomes %+v", violation, key.name, key.steps,
				c.request.Overwrites, c.request.RestoresLatest, c.request.Destination, result.before, result.after, result.outcomes)
		}
	}
}

func isRestored(outcome recovery.UndeletedObject) bool {
	return !outcome.IsSkipped && outcome.Error == ""
}

func (c undeleteCheck) checkCurrentObject(key *modelKey, result keyResult) (violation string) {
	original, previous, actual := key.originalVersions.getCurrent(), result.before.getCurrent(), result.after.getCurrent()
	wasHidden := original.isMarker() && len(key.originalVersions) > 0
	switch {
	case !previous.isMarker() && !c.request.Overwrites && actual.modelObject != previous.modelObject:
		return "an existing object was replaced without --overwrite"
	case !previous.isMarker() && actual.isMarker():
		return "an existing object was hidden"
	case key.lastObject.isMarker() && !key.hasLostRow && len(result.outcomes) > 0:
		return "nothing was deleted"
	case !key.wasDeleted || wasHidden && key.lastObject.writeIndex < key.originalVersions[len(key.originalVersions)-1].writeIndex:
		return ""
	case !previous.isMarker() && !c.request.Overwrites:
		if previous.metadata != key.lastObject.metadata && previous.metadata != original.metadata && !result.hasOutcome(func(o recovery.UndeletedObject) bool { return o.IsSkipped }) {
			return "the key was skipped silently"
		}
	case c.isSuspended && result.hasOutcome(func(o recovery.UndeletedObject) bool { return strings.Contains(o.Error, "enable versioning") }):
		if actual.modelObject != previous.modelObject {
			return "a refused key has changed"
		}
	case c.request.RestoresLatest || original.isMarker():
		// Of the objects from before versioning, the last deleted one counts, also if it was noncurrent by then.
		candidates := slices.DeleteFunc(slices.Clone(key.removedVersions), func(v modelVersion) bool {
			return v.id != nullVersionID || key.lastObject.id != nullVersionID || v.writeIndex < key.lastObject.writeIndex
		})
		if !append(candidates, key.lastObject).hasWrite(actual) {
			return fmt.Sprintf("the key lacks its last object %v", key.lastObject)
		}
	case actual.modelObject != original.modelObject:
		return fmt.Sprintf("the key lacks its object of --time %v", original)
	default:
		warns := result.hasOutcome(func(o recovery.UndeletedObject) bool {
			return isRestored(o) && (!o.OmittedWriteAt.IsZero() || o.OmitsLaterTags)
		})
		isRetagged := slices.ContainsFunc(key.removedVersions, func(v modelVersion) bool { return v.metadata == original.metadata && v.tag != original.tag })
		if isReplaced := key.lastObject.modelObject != original.modelObject; warns != isReplaced && !isRetagged && previous.modelObject != actual.modelObject {
			return fmt.Sprintf("the warning about a later write is %t, expected %t", warns, isReplaced)
		}
	}
	return ""
}

func (c undeleteCheck) checkRemovedVersions(key *modelKey, result keyResult) (violation string) {
	isRefused := result.hasOutcome(func(o recovery.UndeletedObject) bool {
		return o.IsSkipped && (!c.request.Overwrites || c.mayLackPositions) || c.mayLackPositions && strings.Contains(o.Error, "position")
	})
	for _, removed := range key.removedVersions {
		index := result.after.findID(removed.id)
		switch {
		case isRefused && index < 0:
		case removed.id == nullVersionID:
			if c.request.Overwrites && !isRefused && key.originalVersions.hasWrite(removed) && !result.after.hasWrite(removed) {
				return fmt.Sprintf("the null version %v of --time has not returned", removed)
			}
		case index < 0:
			if !c.mayLackPositions || key.originalVersions.hasWrite(removed) && !result.after.hasWrite(removed) {
				return fmt.Sprintf("the version %v has not returned", removed)
			}
		case !result.after[index:index+1].hasWrite(removed) || result.after[index].lastModified != removed.lastModified:
			return fmt.Sprintf("the version %v has changed", removed)
		case c.hasDefaultRetention && removed.retainUntil != "" && result.after[index].retainUntil != removed.retainUntil:
			return fmt.Sprintf("the version %v has lost its retention", removed)
		}
	}
	return ""
}

func (c undeleteCheck) checkOtherVersions(key *modelKey, result keyResult) (violation string) {
	for _, version := range result.before {
		version.writeIndex = 0
		mayBeReplaced := version.id == nullVersionID && (!c.isVersioned || c.isSuspended) &&
			(version.isMarker() || c.request.Overwrites && version.metadata == result.before.getCurrent().metadata)
		if !mayBeReplaced && !slices.Contains(result.after, version) {
			return fmt.Sprintf("the existing version %v has changed", version)
		}
	}
	lastWriteIndex := 0
	known := slices.Concat(key.versions, key.removedVersions)
	for _, version := range result.after {
		if c.hasDefaultRetention && !version.isMarker() && version.retainUntil == "" && result.before.findID(version.id) < 0 {
			return fmt.Sprintf("the version %v lacks the default retention", version)
		}
		if index := known.findID(version.id); index >= 0 && version.id != nullVersionID && !c.mayLackPositions {
			if known[index].writeIndex < lastWriteIndex {
				return fmt.Sprintf("the version %v is out of order", version)
			}
			lastWriteIndex = known[index].writeIndex
		}
	}
	if result.hasOutcome(func(o recovery.UndeletedObject) bool { return o.Error != "" }) && !c.isSuspended && !c.mayLackPositions {
		return "a restoration has failed"
	}
	return ""
}
