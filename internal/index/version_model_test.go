package index_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/index/indextest"
	"github.com/tristore/tristore/internal/index/rangestate"
	"github.com/tristore/tristore/internal/release"
)

var modelNames = []string{"a", "a\x00", "a/x", "a/y", "b"}

// versionModel holds the expected versions of each key, newest first.
type versionModel struct {
	*fixture
	random     *rand.Rand
	versioning clusterpb.Versioning
	versions   map[string][]*indexpb.Object
}

func TestVersionsMatchAModel(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runFixture(t, indextest.Options{}, func(f *fixture) {
				m := versionModel{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), versions: map[string][]*indexpb.Object{}}
				for id := uint64(1); id <= 150; id++ {
					name := modelNames[m.random.IntN(len(modelNames))]
					m.applyRandomMutation(name, id)
					m.checkKey(name, id)
					m.checkListing([]string{"", "/"}[id%2])
				}
				f.expectConsistentReplicas()
				for _, name := range modelNames {
					for len(m.versions[name]) > 0 {
						m.deleteRandomVersion(name)
					}
					m.expectNoRows(name)
				}
			})
		})
	}
}

// applyRandomMutation uses id as any new version ID, extent ID or configuration version.
func (m *versionModel) applyRandomMutation(name string, id uint64) {
	versions := m.versions[name]
	switch draw := m.random.IntN(100); {
	case id%15 == 0:
		m.versioning = []clusterpb.Versioning{versioningSuspended, versioningEnabled, versioningEnabled}[id/15%3]
		m.configureBucket(id, m.versioning)
	case draw < 3:
		m.split(name)
	case draw < 20 && m.versioning != clusterpb.Versioning_VERSIONING_OFF:
		m.addVersion(name, &indexpb.Object{VersionId: id, IsDeleteMarker: true}, m.putDeleteMarker(name, id))
	case draw < 40 && len(versions) > 0:
		m.deleteRandomVersion(name)
	case draw < 55 && len(versions) > 0:
		if version := versions[m.random.IntN(len(versions))]; !version.IsDeleteMarker {
			m.expectSuccess(m.client.Relocate(m.ctx, makeKey(name), epoch, &indexpb.Relocation{OldLocators: version.Locators, NewLocator: makeLocator(id)}))
			version.Locators = []*clusterpb.Locator{makeLocator(id)}
		}
	default:
		m.addVersion(name, makeObject(id), m.put(name, id))
	}
}

func (m *versionModel) addVersion(name string, version *indexpb.Object, released index.Released) {
	version.HasVersionId = m.versioning == versioningEnabled
	var expectedExtentIDs []uint64
	older := slices.DeleteFunc(m.versions[name], func(other *indexpb.Object) bool {
		isReplaced := !version.HasVersionId && !other.HasVersionId
		if isReplaced {
			expectedExtentIDs = listExtentIDs(other.Locators)
		}
		return isReplaced
	})
	m.versions[name] = slices.Insert(older, 0, version)
	m.expectReleased(released, expectedExtentIDs...)
}

func (m *versionModel) deleteRandomVersion(name string) {
	i := m.random.IntN(len(m.versions[name]))
	version := m.versions[name][i]
	released, isDeleteMarker, err := m.client.DeleteVersion(m.ctx, makeKey(name), epoch, version.Selector(), index.Conditions{})
	if err != nil || isDeleteMarker != version.IsDeleteMarker {
		m.t.Fatalf("the deletion of %v returned isDeleteMarker %t and error %v", version, isDeleteMarker, err)
	}
	m.expectReleased(released, listExtentIDs(version.Locators)...)
	m.versions[name] = slices.Delete(m.versions[name], i, i+1)
	_, err = m.client.GetVersion(m.ctx, makeKey(name), version.Selector())
	m.expectError(err, index.ErrNotFound)
}

func (m *versionModel) checkKey(name string, maxExtentID uint64) {
	var expectedExtentIDs, allExtentIDs []uint64
	versions := m.versions[name]
	for _, version := range versions {
		expectedExtentIDs = append(expectedExtentIDs, listExtentIDs(version.Locators)...)
	}
	for extentID := range maxExtentID + 1 {
		allExtentIDs = append(allExtentIDs, extentID)
	}
	slices.Sort(expectedExtentIDs)
	references, err := m.client.GetReferences(m.ctx, makeKeys(name), allExtentIDs...)
	m.expectSuccess(err)
	expectEqual(m.fixture, "referenced extents", slices.Sorted(slices.Values(listExtentIDs(references[0].Locators))), expectedExtentIDs)
	if len(versions) == 0 {
		m.expectVersion(name, 0)
		return
	}
	keys, _, err := m.client.ScanReferences(m.ctx, indexkey.Encode(bucketID, name), 1)
	m.expectSuccess(err)
	expectEqual(m.fixture, "scanned extents", slices.Sorted(slices.Values(listExtentIDs(keys[0].Locators))), expectedExtentIDs)
	selected := versions[m.random.IntN(len(versions))]
	for selector, expected := range map[*indexpb.VersionSelector]*indexpb.Object{nil: versions[0], selected.Selector(): selected} {
		actual, err := m.client.GetVersion(m.ctx, makeKey(name), selector)
		if err != nil || actual.VersionId != expected.VersionId || actual.IsDeleteMarker != expected.IsDeleteMarker {
			m.t.Fatalf("version %v of key %q is %v with error %v, expected %v", selector, name, actual, err, expected)
		}
	}
}

func formatListedVersion(listed *indexpb.ListedVersion) string {
	version := listed.Object
	return fmt.Sprintf("{%q %d %t %t %t}", listed.Key, version.GetVersionId(), version.GetHasVersionId(), version.GetIsDeleteMarker(), listed.IsLatest)
}

func (m *versionModel) checkListing(delimiter string) {
	var actual, expected []string
	for _, name := range modelNames {
		for i, version := range m.versions[name] {
			listed := &indexpb.ListedVersion{Key: name, Object: version, IsLatest: i == 0}
			if delimiter != "" && strings.Contains(name, delimiter) {
				listed = &indexpb.ListedVersion{Key: "a/"}
			}
			expected = append(expected, formatListedVersion(listed))
		}
	}
	for _, listed := range m.listAllVersions(index.ListQuery{BucketID: bucketID, Delimiter: delimiter, Limit: 1 + m.random.IntN(12)}) {
		actual = append(actual, formatListedVersion(listed))
	}
	expectEqual(m.fixture, "versions", actual, slices.Compact(expected))
}

func (m *versionModel) expectNoRows(name string) {
	route := m.locate(name)
	view, err := m.Server(route.LeaderNodeId).Host().ReadLocal(route.RangeId)
	m.expectSuccess(err)
	defer view.Close()
	key := indexkey.Encode(bucketID, name)
	for _, span := range rangestate.GetRowSpans(indexkey.Span{Start: key, End: indexkey.Successor(key)}) {
		m.expectSuccess(view.Scan(span, func(rowKey, _ []byte) error { return fmt.Errorf("row %q remains", rowKey) }))
	}
}

// The rows of the previous cluster version lack the time at which they became noncurrent.
func TestPageReportsTheSuccessorThatExistsInItsSnapshot(t *testing.T) {
	runAtBothVersions(t, buildDefaultOptions, func(f *fixture) {
		f.configureBucket(1, versioningEnabled)
		for id := uint64(1); id <= 4; id++ {
			_, err := f.client.Put(f.ctx, makeKey("m"), epoch, &indexpb.Object{VersionId: id, ModifiedMs: int64(id) * 1000}, index.Conditions{})
			f.expectSuccess(err)
		}
		query := index.VersionQuery{ListQuery: index.ListQuery{BucketID: bucketID, After: "m", Limit: 10}}
		query.AfterVersionNumber = &f.listKeyVersions("m")[2].Object.VersionNumber
		for successorID := uint64(2); successorID <= 4; successorID++ {
			expectedSecond := int64(successorID)
			if f.Source.Map().Supports(release.FinalTimes) {
				expectedSecond = 2
			}
			page, _, err := f.client.ListVersions(f.ctx, query)
			if len(page) != 1 || page[0].IsLatest || page[0].NoncurrentSinceMs != expectedSecond*1000 {
				f.t.Fatalf("the page is %v with error %v, expected one version that is noncurrent since second %d", page, err, expectedSecond)
			}
			f.deleteVersion("m", successorID)
		}
	})
}
