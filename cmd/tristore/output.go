package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// table aligns rows in columns. A cell with a control character is quoted, so that it stays text.
type table struct{ writer *tabwriter.Writer }

// newTable writes the header unless it is empty. The caller calls flush.
func newTable(output io.Writer, header ...any) table {
	t := table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	if len(header) > 0 {
		t.addRow(header...)
	}
	return t
}

func (t table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = escapeText(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// addField adds a row of a name and a formatted value.
func (t table) addField(name, format string, arguments ...any) {
	t.addRow(name, fmt.Sprintf(format, arguments...))
}

func (t table) flush() { _ = t.writer.Flush() } // a closed output has no reader to tell

func escapeText(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// formatBytes uses decimal units, as drive vendors do.
func formatBytes[Number uint64 | float64](byteCount Number) string {
	value, units := float64(byteCount), []string{"B", "kB", "MB", "GB", "TB", "PB", "EB"}
	for value >= 999.5 && len(units) > 1 {
		value, units = value/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", value, units[0])
}

func formatSeconds(seconds float64) string {
	const secondsPerDay = 24 * 60 * 60
	if seconds >= 2*secondsPerDay {
		return fmt.Sprintf("%.1fd", seconds/secondsPerDay)
	}
	return (time.Duration(math.Ceil(seconds)) * time.Second).String()
}
