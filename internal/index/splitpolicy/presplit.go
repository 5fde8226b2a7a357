package splitpolicy

import (
	"bytes"
	"regexp"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/index/indexkey"
)

// dateSpelling matches a date as its first group, with the time layouts that the text can have.
type dateSpelling struct {
	pattern *regexp.Regexp
	layouts []string
}

// Presplitter derives tomorrow's range boundaries from today's. "Today" is the date in the keys
// that are being written, so it depends on neither a clock nor a time zone.
type Presplitter struct{ spellings []dateSpelling }

// NewPresplitter returns a Presplitter that is safe for concurrent use.
func NewPresplitter() *Presplitter {
	var p Presplitter
	addSpelling := func(pattern string, layouts ...string) {
		p.spellings = append(p.spellings, dateSpelling{regexp.MustCompile(`(?:^|\D)(` + pattern + `)(?:\D|$)`), layouts})
	}
	addSpelling(`year=\d{4}/month=\d\d?/day=\d\d?`, "year=2006/month=01/day=02", "year=2006/month=1/day=2")
	addSpelling(`20\d{6}`, "20060102")
	for _, separator := range []string{"/", "-", "."} {
		quoted := regexp.QuoteMeta(separator)
		join := func(first, second, third string) string { return first + separator + second + separator + third }
		addSpelling(`20\d\d`+quoted+`\d\d?`+quoted+`\d\d?`, join("2006", "01", "02"), join("2006", "1", "2"))
		addSpelling(`\d\d`+quoted+`\d\d`+quoted+`20\d\d`, join("02", "01", "2006"), join("01", "02", "2006"))
	}
	addSpelling(`20\d\d_\d\d_\d\d`, "2006_01_02")
	return &p
}

// ChooseKeys returns the boundaries in tomorrow's prefix that correspond to the start of span,
// a busy range to which writtenKey was just written. It returns none unless span is one of several
// ranges that share the date of writtenKey. An ambiguous date yields a key for each reading.
func (p *Presplitter) ChooseKeys(span indexkey.Span, writtenKey []byte) [][]byte {
	dateStart, dateEnd, nextDates := p.findDate(writtenKey)
	datedPrefix := writtenKey[:dateEnd]
	var suffix []byte
	if bytes.HasPrefix(span.Start, datedPrefix) {
		suffix = span.Start[dateEnd:]
	} else if !bytes.HasPrefix(span.End, datedPrefix) {
		return nil
	}
	var keys [][]byte
	for _, nextDate := range nextDates {
		keys = append(keys, slices.Concat(writtenKey[:dateStart], []byte(nextDate), suffix))
	}
	return keys
}

// findDate returns the position of the first date in key, and the spellings of the following day.
func (p *Presplitter) findDate(key []byte) (start, end int, nextDates []string) {
	name := indexkey.Name(key)
	for _, spelling := range p.spellings {
		match := spelling.pattern.FindSubmatchIndex(name)
		if match == nil || (nextDates != nil && indexkey.BucketIDSize+match[2] >= start) {
			continue
		}
		if candidates := spellNextDay(string(name[match[2]:match[3]]), spelling.layouts); candidates != nil {
			start, end, nextDates = indexkey.BucketIDSize+match[2], indexkey.BucketIDSize+match[3], candidates
		}
	}
	return start, end, nextDates
}

func spellNextDay(text string, layouts []string) []string {
	var nextDates []string
	for _, layout := range layouts {
		date, err := time.Parse(layout, text)
		if err != nil || date.Format(layout) != text {
			continue
		}
		if next := date.AddDate(0, 0, 1).Format(layout); !slices.Contains(nextDates, next) {
			nextDates = append(nextDates, next)
		}
	}
	return nextDates
}
