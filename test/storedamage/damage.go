package storedamage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
)

// Damage returns a copy of current in which a random subset of the files whose names start with prefix
// is lost, truncated, corrupted, or rolled back to one of olderImages. It also describes the changes.
//
// Independent damage to each file almost always gives a store that does not open. The dangerous
// stores are those that do, so most draws roll back or lose whole classes of files together.
func Damage(random *rand.Rand, current Image, olderImages []Image, prefix string) (Image, string) {
	d := &damage{random: random, image: maps.Clone(current), older: olderImages[random.IntN(len(olderImages))], prefix: prefix}
	switch random.IntN(6) {
	case 0:
		d.rollBack("all but the newest WALs", func(name string) bool { return !isNewestWAL(current, name) })
	case 1:
		d.rollBack("all but the WALs", func(name string) bool { return classifyFile(name) != walClass })
	case 2:
		for _, class := range fileClasses {
			if random.IntN(2) == 0 {
				d.rollBack(class, func(name string) bool { return classifyFile(name) == class })
			}
		}
	case 3:
		d.damageFiles(0.5, func(name string) bool { return classifyFile(name) == walClass })
	case 4:
		class := fileClasses[random.IntN(len(fileClasses))]
		d.damageFiles(0.5, func(name string) bool { return classifyFile(name) == class })
	default:
		d.damageFiles(random.Float64()*random.Float64(), func(string) bool { return true })
	}
	return d.image, strings.Join(d.changes, "; ")
}

const (
	walClass   = ".log"
	otherClass = "other"
)

// fileClasses are parts of file names. The first one that matches is a file's class.
var fileClasses = []string{"marker.", walClass, ".sst", "MANIFEST", otherClass}

func classifyFile(name string) string {
	for _, class := range fileClasses {
		if strings.Contains(path.Base(name), class) {
			return class
		}
	}
	return otherClass
}

func isNewestWAL(image Image, name string) bool {
	for other := range image {
		if classifyFile(other) == walClass && path.Dir(other) == path.Dir(name) && other > name {
			return false
		}
	}
	return classifyFile(name) == walClass
}

type damage struct {
	random       *rand.Rand
	image, older Image
	prefix       string
	changes      []string
}

// listFiles returns the selected names of both images, in order.
func (d *damage) listFiles(isSelected func(name string) bool) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(d.image)), maps.Keys(d.older))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return !strings.HasPrefix(name, d.prefix) || !isSelected(name) })
}

func (d *damage) rollBack(description string, isSelected func(name string) bool) {
	for _, name := range d.listFiles(isSelected) {
		d.rollBackFile(name)
	}
	d.changes = append(d.changes, fmt.Sprintf("roll back %s under %q", description, d.prefix))
}

func (d *damage) rollBackFile(name string) {
	delete(d.image, name)
	if contents, existed := d.older[name]; existed {
		d.image[name] = contents
	}
}

func (d *damage) damageFiles(probability float64, isSelected func(name string) bool) {
	for _, name := range d.listFiles(isSelected) {
		if d.random.Float64() < probability {
			d.changes = append(d.changes, d.damageFile(name)+" "+name)
		}
	}
}

func (d *damage) damageFile(name string) (description string) {
	const sectorSize = 512
	contents, kind := slices.Clone(d.image[name]), d.random.IntN(5)
	if len(contents) == 0 {
		kind %= 2
	}
	offset := d.random.IntN(max(len(contents), 1))
	switch kind {
	case 0:
		delete(d.image, name)
		return "remove"
	case 1:
		d.rollBackFile(name)
		return "roll back"
	case 2:
		d.image[name] = contents[:offset]
		return fmt.Sprintf("keep %d of %d bytes of", offset, len(contents))
	case 3:
		contents[offset] ^= 1 << d.random.IntN(8)
		d.image[name] = contents
		return fmt.Sprintf("flip a bit at offset %d of", offset)
	default:
		clear(contents[offset:min(offset+sectorSize, len(contents))])
		d.image[name] = contents
		return fmt.Sprintf("zero a sector at offset %d of", offset)
	}
}
