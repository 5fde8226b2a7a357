package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/pki"
)

func buildValidFile() string {
	file := "region = \"eu\"\nmemory_limit = \"2GiB\"\n\n[settings]\nrange_write_limit = 4000\nscrub_period = \"7d\"\n"
	for _, site := range []string{"west", "east", "north"} {
		for i := range 3 {
			file += strings.NewReplacer("NAME", fmt.Sprint(site, i), "SITE", site).Replace(`
[[nodes]]
name = "NAME"
site = "SITE"
address = "NAME:7000"
s3_address = "NAME:9000"
drives = ["/data/1", "/data/2"]
index_directory = "index"
`)
		}
	}
	return file
}

func mustParse(t *testing.T, file, directory string) *Cluster {
	t.Helper()
	parsed, err := Parse([]byte(file), directory)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestParseAppliesDefaultsAndSettings(t *testing.T) {
	parsed := mustParse(t, buildValidFile(), "/etc/tristore")
	node := parsed.Nodes[0]
	if node.IndexDirectory != "/etc/tristore/index" || node.MemoryLimit != 2<<30 || len(node.Roles) != 4 || parsed.Development != nil {
		t.Fatalf("node %+v lacks its defaults", node)
	}
	if site := parsed.BuildMapNodes()[0].Site; site != 2 {
		t.Fatalf("site west has index %d, expected 2", site)
	}
	expected := cluster.DefaultSettings()
	expected.RangeWriteLimit, expected.ScrubPeriodMs = 4000, 7*24*3600*1000
	if actual, err := parsed.BuildSettings(); err != nil || !actual.EqualVT(expected) {
		t.Fatalf("settings %v, error %v, expected %v", actual, err, expected)
	}
}

func TestEquivalentSpellingsGiveTheSameCluster(t *testing.T) {
	expected := mustParse(t, buildValidFile(), "/")
	encoded, err := expected.Encode()
	if err != nil {
		t.Fatal(err)
	}
	for name, file := range map[string]string{
		"BOM and CRLF":    "\ufeff" + strings.ReplaceAll(buildValidFile(), "\n", "\r\n"),
		"UTF-16":          encodeUTF16(t, buildValidFile()),
		"letter case":     strings.NewReplacer("region", "Region", "2GiB", "2 gib", "drives", "DRIVES").Replace(buildValidFile()),
		"trailing slash":  strings.ReplaceAll(buildValidFile(), "/data/1", "/data/1/"),
		"size as integer": strings.ReplaceAll(buildValidFile(), `"2GiB"`, "2147483648"),
		"short forms":     strings.NewReplacer("2GiB", "2Gi", `"/data/1", "/data/2"`, `"/data/{1..2}"`).Replace(buildValidFile()),
		"format version":  "format_version = 1\n" + buildValidFile(),
		"encoded":         string(encoded),
	} {
		if actual := mustParse(t, file, "/"); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: parsed %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestInvalidFilesAreRefusedByName(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"region", "regoin", `line 1: unknown key "regoin"`},
		{`region = "eu"`, "region = [1]\nnew_key = 1\nformat_version = 2", "format_version is 2, but this release reads only version 1"},
		{"region ", "region\u00a0", "line 1: the character U+00A0"},
		{"drives", "drive", `unknown key "nodes.drive"`},
		{`"eu"`, "7", "region"},
		{"range_write_limit", "range_write_limt", `unknown setting "range_write_limt"`},
		{"4000", "-1", "setting range_write_limit"},
		{`"7d"`, "7", "setting scrub_period: invalid duration"},
		{`"7d"`, `"0s"`, "setting scrub_period must be at least 1ms"},
		{"[settings]", "[settings]\nScrub_Period = \"1d\"", "both use setting scrub_period"},
		{"[settings]", "[settings]\nwriter_lease = \"1s\"", "writer_lease (1s) is shorter than node_down_timeout (5s)"},
		{"[settings]", "[settings]\ngroup_width = 36", `site "east" has 6 data drives`},
		{"[settings]", "[s3]\nkey_file = \"key\"\n[settings]", "s3.certificate_file and s3.key_file"},
		{"[settings]", "[development]\nsite_rtt = 20\n[settings]", "invalid duration"},
		{"2GiB", "2 gigs", "memory_limit: invalid size"},
		{"2GiB", "1,5GiB", "memory_limit: invalid size"},
		{`"7d"`, `"12h1d"`, "invalid duration"},
		{`"7d"`, `"1M"`, "can mean minutes or months"},
		{`"7d"`, `"1.5 M"`, "can mean minutes or months"},
		{`["/data/1", "/data/2"]`, `"/data/1"`, "nodes[0].drives is a string (/data/1), expected an array"},
		{`"/data/1", "/data/2"`, `"/data/1,/data/2"`, "looks like several paths"},
		{`"/data/1", "/data/2"`, `"/data/*"`, "wildcards are not expanded"},
		{`"/data/1", "/data/2"`, `"/data/{1-2}"`, "nodes[0].drives: \"/data/{1-2}\" has a brace"},
		{`"/data/1", "/data/2"`, `"/data/{2...1}"`, "descending range"},
		{`"/data/1", "/data/2"`, `"/data/{1...999999999}"`, "more than 1000 values"},
		{"west0:7000", "west{1...2}:7000", `name: "west0" describes one node, but address "west{1...2}:7000" has 2 values`},
		{`name = "west0"`, "name = 'w{1...3}'\nmachine = 'm{1...2}'", "2 values, which cannot be divided evenly among the 3 nodes"},
		{`"index"`, `"~/index"`, `index_directory is "~/index", but ~`},
		{`"index"`, `"index "`, "nodes[0].index_directory is \"index \", which starts or ends with a space"},
		{"west0:7000", "10.0.1,1:7000", "expected HOST:PORT"},
		{"west0:7000", "10.0.1.256:7000", "expected HOST:PORT"},
		{`site = "west"`, "site = \"west\"\nSite = \"east\"", `"Site" and "site" both use the key nodes[0].site`},
		{"2GiB", "2MiB", "memory_limit is 2MiB"},
		{`name = "west0"`, `name = "West1"`, `both use the name "west1"`},
		{`name = "west0"`, `name = "../x"`, `nodes[0].name is "../x"`},
		{`name = "west0"`, "name = 'w {1...3}'\nmachine = 'm{1...2}'", `nodes[0].name is "w 1"`},
		{`name = "west0"`, "machine = 'm{1...2}'", `nodes[0].name is ""`},
		{`name = "west0"`, `name = "ca"`, "reserved"},
		{`site = "west"`, `site = "West"`, "4 sites"},
		{`site = "west"`, `site = "east"`, `site "west" has 2 nodes with the index role`},
		{`site = "west"`, "site = \"west\"\nmachine = \"east0\"", `machine "east0" is in both`},
		{`site = "west"`, "site = \"west\"\nroles = [\"gateway\", \"index\"]", "drives is set, but roles lacks the storage role"},
		{`site = "west"`, "site = \"west\"\nroles = [\"gatway\"]", `roles contains "gatway"`},
		{`s3_address = "west0:9000"`, "", "s3_address is required by the gateway role"},
		{"west0:7000", "west0", `node "west0" address is "west0", expected HOST:PORT`},
		{"west0:7000", "0.0.0.0:7000", "other nodes cannot dial"},
		{"west0:7000", "west1:9000", "both use west1:9000"},
		{"/data/2", "/data/1/", "both use /data/1"},
		{`"index"`, `"/data/1/index"`, "is inside drive /data/1"},
	} {
		_, err := Parse([]byte(strings.Replace(buildValidFile(), test.original, test.replacement, 1)), "/")
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q in place of %q: error %v, expected %q", test.replacement, test.original, err, test.expected)
		}
	}
}

func TestRangesDescribeAThousandNodes(t *testing.T) {
	parsed := mustParse(t, `
[[nodes]]
name = "s{1...3}-n{001...340}"
site = "site{1...3}"
rack = "s{1...3}-r{1...17}"
address = "10.{1...3}.{0...1}.{1...170}:7000"
s3_address = "10.{1...3}.{0...1}.{1...170}:9000"
drives = ["/mnt/drive{01...10}", "/mnt/spare"]
index_directory = "/mnt/index"
`, "/")
	expected := Node{
		Name: "s2-n172", Site: "site2", Rack: "s2-r9", Machine: "s2-n172", Address: "10.2.1.2:7000", S3Address: "10.2.1.2:9000",
		Roles: AllRoles(), IndexDirectory: "/mnt/index", MemoryLimit: DefaultMemoryLimit,
	}
	for number := 1; number <= 10; number++ {
		expected.Drives = append(expected.Drives, fmt.Sprintf("/mnt/drive%02d", number))
	}
	expected.Drives = append(expected.Drives, "/mnt/spare")
	if actual := parsed.Nodes[340+171]; len(parsed.Nodes) != 1020 || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%d nodes, among them %+v; expected 1020 and %+v", len(parsed.Nodes), actual, expected)
	}
}

func TestDurationsCombineDaysWithSmallerUnits(t *testing.T) {
	for text, expected := range map[string]time.Duration{"1d12h": 36 * time.Hour, "1.5d": 36 * time.Hour, "2D 30m": 48*time.Hour + 30*time.Minute, "1H30M": 90 * time.Minute, "20MS": 20 * time.Millisecond, "0": 0} {
		var actual Duration
		if err := actual.UnmarshalText([]byte(text)); err != nil || actual.Duration != expected {
			t.Errorf("%q is %v with error %v, expected %v", text, actual, err, expected)
		}
	}
}

func TestRootKeyFileOfAnotherVersionIsRefused(t *testing.T) {
	parsed := &Cluster{SecurityDirectory: t.TempDir()}
	for versionField, isAccepted := range map[string]bool{"": true, `"format_version": 1, `: true, `"format_version": 2, `: false} {
		if err := os.WriteFile(parsed.RootKeyPath(), []byte("{"+versionField+`"access_key": "a", "secret_key": "s"}`), 0o600); err != nil {
			t.Fatal(err)
		}
		if key, err := parsed.LoadRootKey(); (key == RootKey{AccessKey: "a", SecretKey: "s"}) != isAccepted || (err == nil) != isAccepted {
			t.Errorf("with %q: key %v, error %v", versionField, key, err)
		}
	}
}

func TestListedSettingsParseBack(t *testing.T) {
	expected := cluster.DefaultSettings()
	actual := expected.CloneVT()
	actual.Reset()
	for _, setting := range ListSettings(expected) {
		if err := SetSetting(actual, setting.Name, setting.Value); err != nil {
			t.Fatal(err)
		}
	}
	if !actual.EqualVT(expected) {
		t.Fatalf("settings %v, expected %v", actual, expected)
	}
}

func TestInitializeSecurityOnlyAddsWhatIsMissing(t *testing.T) {
	parsed := mustParse(t, buildValidFile(), t.TempDir())
	if issued, err := parsed.InitializeSecurity(); err != nil || len(issued) != 10 {
		t.Fatalf("issued %v, error %v, expected 10 certificates", issued, err)
	}
	expectedKey, _ := parsed.LoadRootKey()
	parsed.Nodes = append(parsed.Nodes, Node{Name: "added"})
	if issued, err := parsed.InitializeSecurity(); err != nil || !slices.Equal(issued, []string{"added"}) {
		t.Fatalf("issued %v, error %v, expected only the added node", issued, err)
	}
	if actualKey, err := parsed.LoadRootKey(); err != nil || actualKey.SecretKey != expectedKey.SecretKey || *actualKey.S3Key != *expectedKey.S3Key {
		t.Fatalf("root key changed, error %v", err)
	}
	for _, node := range parsed.Nodes {
		if _, err := pki.LoadCredentials(parsed.SecurityDirectory, node.Name, node.ID()); err != nil {
			t.Error(err)
		}
	}
	if info, err := os.Stat(filepath.Join(parsed.SecurityDirectory, "ca.key")); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("ca.key: %v, error %v, expected mode 0600", info, err)
	}
}

func TestCreationPermitIsIssuedOnce(t *testing.T) {
	cluster := &Cluster{SecurityDirectory: t.TempDir()}
	for _, expected := range []bool{true, false} {
		if _, err := cluster.InitializeSecurity(); err != nil {
			t.Fatal(err)
		}
		if actual := cluster.GetCreationPermit().IsValid(); actual != expected {
			t.Errorf("IsValid is %t, expected %t", actual, expected)
		}
		if err := cluster.GetCreationPermit().Consume(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestInitializeSecurityRefusesAnIncompleteDirectory(t *testing.T) {
	for _, removedNames := range [][]string{{"ca.crt"}, {"ca.crt", "admin.crt"}, {"ca.crt", "ca.key"}, {"root-key.json"}} {
		parsed := mustParse(t, buildValidFile(), t.TempDir())
		if _, err := parsed.InitializeSecurity(); err != nil {
			t.Fatal(err)
		}
		for _, name := range removedNames {
			if err := os.Remove(filepath.Join(parsed.SecurityDirectory, name)); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := parsed.InitializeSecurity(); err == nil || !strings.Contains(err.Error(), removedNames[0]) {
			t.Errorf("without %v: error %v, expected one that names %s", removedNames, err, removedNames[0])
		}
		if _, err := os.Stat(filepath.Join(parsed.SecurityDirectory, removedNames[0])); err == nil {
			t.Errorf("without %v: a new %s was created", removedNames, removedNames[0])
		}
	}
}

func TestExampleFileIsValid(t *testing.T) {
	if _, err := Load("../../deploy/cluster.toml"); err != nil {
		t.Fatal(err)
	}
}

func TestInitializeSecurityRefusesARenamedSite(t *testing.T) {
	directory := t.TempDir()
	if _, err := mustParse(t, buildValidFile(), directory).InitializeSecurity(); err != nil {
		t.Fatal(err)
	}
	renamed := mustParse(t, strings.ReplaceAll(buildValidFile(), `site = "west"`, `site = "south"`), directory)
	renamed.Nodes = append([]Node{{Name: "added", Site: "south"}}, renamed.Nodes...)
	issued, err := renamed.InitializeSecurity()
	if len(issued) > 0 || !strings.Contains(fmt.Sprint(err), `has the site "south", but its certificate was issued for "west"`) {
		t.Errorf("issued %v with error %v, expected no certificate and an error that names both sites", issued, err)
	}
}

func TestSecurityFilesWithByteOrderMarkAndCRLFLoad(t *testing.T) {
	parsed := mustParse(t, buildValidFile(), t.TempDir())
	if _, err := parsed.InitializeSecurity(); err != nil {
		t.Fatal(err)
	}
	expectedKey, err := parsed.LoadRootKey()
	if err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(parsed.SecurityDirectory, "*.*"))
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(contents), "\n", "\r\n")), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if actualKey, err := parsed.LoadRootKey(); err != nil || actualKey.SecretKey != expectedKey.SecretKey {
		t.Errorf("LoadRootKey returned key %s and error %v, expected key %s", actualKey.AccessKey, err, expectedKey.AccessKey)
	}
	if _, err := pki.LoadCredentials(parsed.SecurityDirectory, parsed.Nodes[0].Name, parsed.Nodes[0].ID()); err != nil {
		t.Errorf("LoadCredentials: %v", err)
	}
	if issuedNames, err := parsed.InitializeSecurity(); err != nil || len(issuedNames) > 0 {
		t.Errorf("InitializeSecurity issued %v with error %v, expected no certificate", issuedNames, err)
	}
}

func encodeUTF16(t *testing.T, text string) string {
	t.Helper()
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestRootKeyFileMayBeUTF16(t *testing.T) {
	file := &Cluster{SecurityDirectory: t.TempDir()}
	if err := os.WriteFile(file.RootKeyPath(), []byte(encodeUTF16(t, `{"access_key": "a", "secret_key": "s"}`)), 0o600); err != nil {
		t.Fatal(err)
	}
	if key, err := file.LoadRootKey(); err != nil || key.SecretKey != "s" {
		t.Errorf("the key is %+v with the error %v, expected the secret key s", key, err)
	}
}

func TestAdminTransportNeedsNoS3CertificateFile(t *testing.T) {
	file := &Cluster{SecurityDirectory: t.TempDir(), S3: S3{CertificateFile: t.TempDir() + "/absent.crt"}}
	if _, err := file.NewAdminTransport(time.Second, nil); err != nil {
		t.Error(err)
	}
}
