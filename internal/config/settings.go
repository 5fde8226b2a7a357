package config

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/placement"
)

// A setting's name and syntax follow from its field in clusterpb.Settings: a field that ends in
// durationSuffix is a Duration and is named without it, and one that contains sizeMarker is a Size.
const (
	durationSuffix = "_ms"
	sizeMarker     = "bytes"
)

// isGatedDuration reports whether the named duration is zero in a cluster of an earlier version. It cannot be set to zero.
func isGatedDuration(name string) bool {
	return name == "repack_age" || name == "checkpoint_period" || name == "erasure_period" || name == "rebuild_deadline" || name == "feed_retention"
}

// Setting is the name of a run-time setting and its value, in the syntax that SetSetting accepts.
type Setting struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// ListSettings returns every run-time setting.
func ListSettings(settings *clusterpb.Settings) []Setting {
	message := settings.ProtoReflect()
	fields := message.Descriptor().Fields()
	listed := make([]Setting, fields.Len())
	for i := range listed {
		value := message.Get(fields.Get(i))
		name, isDuration := strings.CutSuffix(fields.Get(i).TextName(), durationSuffix)
		switch {
		case isDuration:
			listed[i] = Setting{name, Duration{cluster.Duration(value.Int())}.String()}
		case strings.Contains(name, sizeMarker):
			listed[i] = Setting{name, Size(value.Uint()).String()}
		default:
			listed[i] = Setting{name, value.String()}
		}
	}
	return listed
}

// SetSetting parses text into the named run-time setting. Call ValidateSettings afterwards.
func SetSetting(settings *clusterpb.Settings, name, text string) error {
	message := settings.ProtoReflect()
	var names []string
	for i, setting := range ListSettings(settings) {
		if strings.EqualFold(setting.Name, name) {
			field := message.Descriptor().Fields().Get(i)
			value, err := parseSetting(field, strings.TrimSpace(text))
			if err != nil {
				return fmt.Errorf("setting %s: %w", name, err)
			}
			if isGatedDuration(setting.Name) && value.Int() <= 0 {
				return fmt.Errorf("setting %s must be at least %v", name, time.Millisecond)
			}
			message.Set(field, value)
			return nil
		}
		names = append(names, setting.Name)
	}
	return fmt.Errorf("unknown setting %q, expected one of: %s", name, strings.Join(names, ", "))
}

func parseSetting(field protoreflect.FieldDescriptor, text string) (protoreflect.Value, error) {
	switch {
	case strings.HasSuffix(field.TextName(), durationSuffix):
		var duration Duration
		err := duration.UnmarshalText([]byte(text))
		return protoreflect.ValueOfInt64(duration.Milliseconds()), err
	case strings.Contains(field.TextName(), sizeMarker):
		var size Size
		err := size.UnmarshalText([]byte(text))
		return protoreflect.ValueOfUint64(uint64(size)), err
	case field.Kind() == protoreflect.BoolKind:
		value, err := strconv.ParseBool(text)
		if err != nil {
			err = fmt.Errorf("invalid value %q, expected true or false", text)
		}
		return protoreflect.ValueOfBool(value), err
	default:
		value, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			err = fmt.Errorf("invalid value %q, expected a non-negative 32-bit integer", text)
		}
		return protoreflect.ValueOfUint32(uint32(value)), err
	}
}

// ValidateSettings returns an error that names every setting that is out of range or contradicts
// another.
func ValidateSettings(settings *clusterpb.Settings) error {
	const minSize, maxExtentSize = Size(4 << 10), Size(1 << 40)
	v := new(validator)
	message := settings.ProtoReflect()
	fields := message.Descriptor().Fields()
	for i := range fields.Len() {
		name, isDuration := strings.CutSuffix(fields.Get(i).TextName(), durationSuffix)
		if isDuration && name != "quarantine_period" && !isGatedDuration(name) && message.Get(fields.Get(i)).Int() <= 0 {
			v.report("setting %s must be at least %v", name, time.Millisecond)
		}
	}
	if size := Size(settings.RangeMaxBytes); size < minSize {
		v.report("setting range_max_bytes is %v, expected at least %v", size, minSize)
	}
	if size := Size(settings.ExtentMaxBytes); size < minSize || size > maxExtentSize {
		v.report("setting extent_max_bytes is %v, expected %v to %v", size, minSize, maxExtentSize)
	}
	if percent := settings.CompactionGarbagePercent; percent < 1 || percent > 100 {
		v.report("setting compaction_garbage_percent is %d, expected 1 to 100", percent)
	}
	if settings.GroupWidth != 0 {
		if err := placement.ValidateGroupWidth(int(settings.GroupWidth)); err != nil {
			v.report("setting group_width: %w", err)
		}
	}
	if settings.RepackGroupWidth != 0 {
		if err := placement.ValidateRepackWidth(int(settings.RepackGroupWidth)); err != nil {
			v.report("setting repack_group_width: %w", err)
		}
	}
	if minMs := cluster.ComputeMinErasurePeriodMs(settings); settings.ErasurePeriodMs > 0 && settings.ErasurePeriodMs < minMs {
		v.report("setting erasure_period is %v, expected at least %v with this quarantine_period, extent_max_age, epoch_interval and collection_interval",
			cluster.Duration(settings.ErasurePeriodMs), cluster.Duration(minMs))
	}
	if settings.WriterLeaseMs < settings.NodeDownTimeoutMs {
		v.report("setting writer_lease (%v) is shorter than node_down_timeout (%v)",
			cluster.Duration(settings.WriterLeaseMs), cluster.Duration(settings.NodeDownTimeoutMs))
	}
	return errors.Join(v.problems...)
}

// BuildSettings returns the default run-time settings with the file's values applied.
func (c *Cluster) BuildSettings() (*clusterpb.Settings, error) {
	settings := cluster.DefaultSettings()
	v := &validator{owners: make(map[string]string)}
	for _, name := range slices.Sorted(maps.Keys(c.SettingValues)) {
		v.claim("setting "+strings.ToLower(name), "key "+name)
		if err := SetSetting(settings, name, fmt.Sprint(c.SettingValues[name])); err != nil {
			v.problems = append(v.problems, err)
		}
	}
	if len(v.problems) > 0 {
		return nil, errors.Join(v.problems...)
	}
	return settings, ValidateSettings(settings)
}

// checkInitialSettings applies only to a new cluster. An existing one has its own settings, and must start whatever the file has.
func (c *Cluster) checkInitialSettings() error {
	settings, err := c.BuildSettings()
	if err != nil {
		return err
	}
	return cluster.CheckFeedRetention(cluster.DefaultSettings(), settings)
}
