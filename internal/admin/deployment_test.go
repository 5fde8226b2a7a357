package admin_test

import (
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"
)

// findSettings returns the first group of each match of pattern in the file at path, and fails if there is none.
func findSettings(t *testing.T, path, pattern string) (values []string) {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(content, -1) {
		values = append(values, string(match[1]))
	}
	if len(values) == 0 {
		t.Fatalf("%s has no match of %s", path, pattern)
	}
	return values
}

func findLongestDuration(t *testing.T, path, pattern string) (longest time.Duration) {
	t.Helper()
	for _, value := range findSettings(t, path, pattern) {
		duration, err := time.ParseDuration(value)
		if err != nil {
			t.Fatal(err)
		}
		longest = max(longest, duration)
	}
	return longest
}

func TestUnitLetsJournaldKeepTheLinesOfAMassDeletion(t *testing.T) {
	const path, minLinesPerSecond = "../../deploy/tristore.service", 500_000
	interval := findLongestDuration(t, path, `(?m)^LogRateLimitIntervalSec=(.+)`)
	lineCount, err := strconv.Atoi(findSettings(t, path, `(?m)^LogRateLimitBurst=(.+)`)[0])
	if err != nil || interval <= 0 || float64(lineCount) < minLinesPerSecond*interval.Seconds() {
		t.Errorf("the unit allows %d lines in %v (error %v), expected at least %d per second", lineCount, interval, err, minLinesPerSecond)
	}
}

func TestExampleConfigurationAlertsOnALostSiteWithinAMinute(t *testing.T) {
	const guidePath = "../../docs/monitoring.md"
	delay := findLongestDuration(t, guidePath, `scrape_interval: (\w+)`) + findLongestDuration(t, guidePath, `evaluation_interval: (\w+)`) +
		findLongestDuration(t, "../../deploy/alerts.yml", `alert: Tristore(?:SiteDark|CriticalFinding)\n.*\n +for: (\w+)`)
	if delay > time.Minute {
		t.Errorf("Prometheus delays the alert by up to %v, expected at most 1m", delay)
	}
}
