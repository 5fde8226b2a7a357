package identity

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/identity/identitypb"
	"github.com/tristore/tristore/internal/replication"
)

func TestDamagedLabelIsInvalid(t *testing.T) {
	for _, expected := range []label{{0xabc, 7, stageJoined}, {0xabc, 7, stageProposed}, {0xabc, 0, stageLegacy}} {
		text := expected.encode()
		if actual, isValid := decodeLabel(text); !isValid || actual != expected {
			t.Errorf("%q decodes to %v (valid: %t), expected %v", text, actual, isValid, expected)
		}
		for offset := range text {
			flipped := []byte(text)
			flipped[offset] ^= 1
			for _, damaged := range []string{string(flipped), text[:offset]} {
				if _, isValid := decodeLabel(damaged); isValid {
					t.Errorf("%q is valid", damaged)
				}
			}
		}
	}
}

func TestOnlyLegacyLabelAdoptsLegacyStores(t *testing.T) {
	filesystem := vfs.NewMem()
	file, err := filesystem.Create("/"+labelFileName, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write([]byte(label{clusterID: 5, stage: stageLegacy}.encode()))
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []replication.Owner{{ClusterID: 5, AdoptsLegacyStore: true}, {ClusterID: 5}} {
		resolver := NewResolver(Config{NodeID: 1, FS: filesystem, Directory: "/"})
		actual, err := resolver.AdmitStore()
		if err := errors.Join(err, resolver.UpgradeLabel()); err != nil || actual != expected {
			t.Errorf("owner %+v and error %v, expected %+v", actual, err, expected)
		}
	}
}

func TestSubdirectoryOfKnownMountPointNeedsTheMount(t *testing.T) {
	for _, test := range []struct {
		directory, mountedPath string
		isAdmitted             bool
	}{
		{"/mnt/index/store", "/mnt/index", true},
		{"/mnt/index/store", "/mnt/index/store", true},
		{"/mnt/index/store", "/mnt", false},
		{"/mnt/index/store", "", false},
		{"/mnt/index2", "", true},
	} {
		resolver := NewResolver(Config{
			NodeID: 1, FS: vfs.NewMem(), Directory: test.directory, IsMountPoint: func(path string) bool { return path == test.mountedPath },
		})
		update := &clusterpb.MapUpdate{Header: &clusterpb.Header{ClusterId: 5}, Nodes: []*clusterpb.Node{{Id: 1, IndexMountPoint: "/mnt/index"}}}
		if err := resolver.AcceptMap(update); err != nil {
			t.Fatal(err)
		}
		if _, err := resolver.AdmitStore(); (err == nil) != test.isAdmitted {
			t.Errorf("%+v: AdmitStore returned %v", test, err)
		}
	}
}

// parseResponses gives node i+1 the response at position i: a or b for directories of cluster 1 or 2, A or
// B with a map, ? for a tie, 0 for no evidence, ! for a hung drive, and - for no answer.
func parseResponses(pattern string) map[uint32]*identitypb.SurveyResponse {
	responses := map[uint32]*identitypb.SurveyResponse{}
	for i, symbol := range strings.Split(pattern, "") {
		response := &identitypb.SurveyResponse{
			ClusterId: uint64(strings.Index("ab", strings.ToLower(symbol)) + 1),
			HasJoined: strings.Contains("abAB?", symbol), HasMap: strings.Contains("AB", symbol),
		}
		if symbol == "!" {
			response.Failure = "a drive has not answered"
		}
		if symbol != "-" {
			responses[uint32(i+1)] = response
		}
	}
	return responses
}

func TestChooseCluster(t *testing.T) {
	for pattern, expected := range map[string]uint64{
		"aaa?--": 1, "aa?000": 1, "bb?---": 0, "?????b": 0, "aaabbb": 0, "Abbbb?": 1, "A?----": 1, "AB?aaa": 0,
	} {
		if actual := chooseCluster(parseResponses(pattern), len(pattern)); actual != expected {
			t.Errorf("responses %s choose cluster %d, expected %d", pattern, actual, expected)
		}
	}
}

func TestCreationNeedsVotersAndMostStorageNodesWithoutData(t *testing.T) {
	config := Config{InitialVoterIDs: []uint32{1, 2}}
	for i := range uint32(6) {
		config.Seeds = append(config.Seeds, &clusterpb.Node{Id: i + 1, Roles: &clusterpb.Roles{Storage: i >= 2}})
	}
	for pattern, isPermitted := range map[string]bool{
		"000000": true, "00000-": true, "0000--": false, "0-0000": false, "00000a": false, "00000?": false, "00000!": false,
	} {
		if err := NewResolver(config).checkCreation(parseResponses(pattern)); (err == nil) != isPermitted {
			t.Errorf("responses %s: checkCreation returned %v", pattern, err)
		}
	}
}

func TestDataDriveIsRefusedAsIndexDirectory(t *testing.T) {
	for name, admit := range map[string]func(*Resolver) error{
		"before a map": func(r *Resolver) error { _, err := r.AdmitStore(); return err },
		"after a map": func(r *Resolver) error {
			mapErr := r.AcceptMap(&clusterpb.MapUpdate{Header: &clusterpb.Header{ClusterId: 5}})
			_, err := r.AdmitStore()
			return errors.Join(mapErr, err)
		},
		"in a recovery": func(r *Resolver) error { return r.AdmitForRecovery(5, "") },
		"in a new cluster": func(r *Resolver) error {
			_, err := r.handleProposal(t.Context(), &identitypb.Proposal{ClusterId: 5})
			return err
		},
	} {
		for _, superblockName := range []string{"superblock.0", "superblock.1"} {
			filesystem := vfs.NewMem()
			if _, err := filesystem.Create("/"+superblockName, vfs.WriteCategoryUnspecified); err != nil {
				t.Fatal(err)
			}
			err := admit(NewResolver(Config{NodeID: 1, FS: filesystem, Directory: "/"}))
			if names, _ := filesystem.List("/"); err == nil || errors.Is(err, ErrUndecided) || len(names) != 1 {
				t.Errorf("%s: error %v and entries %q, expected a failure and only %s", name, err, names, superblockName)
			}
		}
	}
}
