package s3

import (
	"log/slog"
	"testing"
)

func TestConnectionsTakeAtMostAThirdOfTheDescriptors(t *testing.T) {
	for _, test := range []struct{ configured, descriptorLimit, expected int }{
		{0, 1024, 341}, {5000, 1024, 341}, {100, 1024, 100}, {0, 1 << 20, 5242}, {0, 0, 5242},
	} {
		options := Options{MaxConnections: test.configured, DescriptorLimit: test.descriptorLimit, MemoryLimit: 1 << 30}
		if actual := computeMaxConnections(options, slog.New(slog.DiscardHandler)); actual != test.expected {
			t.Errorf("the limit for %+v is %d", test, actual)
		}
	}
}
