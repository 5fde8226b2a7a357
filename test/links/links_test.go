// Package links checks the links of the Markdown files. It holds only tests.
package links

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const root = "../.."

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func listFiles(t *testing.T, patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		matches, err := filepath.Glob(filepath.Join(root, pattern))
		if err != nil || len(matches) == 0 {
			t.Fatalf("pattern %s matches no file: %v", pattern, err)
		}
		paths = append(paths, matches...)
	}
	return paths
}

func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

func listLinkTargets(t *testing.T, path string) (targets []string) {
	for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(readProse(t, path), ""), -1) {
		if !strings.Contains(match[1], "://") {
			targets = append(targets, match[1])
		}
	}
	return targets
}

func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksNameExistingFilesAndHeadings(t *testing.T) {
	for _, path := range listFiles(t, "*.md", "docs/*.md", "docs/formats/*.md", "journal/*.md") {
		for _, target := range listLinkTargets(t, path) {
			name, anchor, _ := strings.Cut(target, "#")
			targetPath := path
			if name != "" {
				targetPath = filepath.Join(filepath.Dir(path), name)
			}
			if _, err := os.Stat(targetPath); err != nil {
				t.Errorf("%s links to %s: %v", path, target, err)
			} else if anchor != "" && !slices.Contains(listAnchors(t, targetPath), anchor) {
				t.Errorf("%s links to %s, which is no heading", path, target)
			}
		}
	}
}
