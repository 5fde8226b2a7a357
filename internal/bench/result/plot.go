package result

import (
	"fmt"
	"html"
	"io"
	"math"
	"strings"
)

// Plot geometry in pixels.
const (
	plotWidth    = 900
	plotLeft     = 70
	plotRight    = plotWidth - 20
	titleHeight  = 36
	panelHeight  = 150
	panelSpacing = 56
)

// Marker labels a moment of the timeline, such as a fault.
type Marker struct {
	Second float64
	Label  string
}

type series struct {
	label, color string
	// getValue returns the value for one second, or NaN for a gap.
	getValue func(*Interval) float64
}

type panel struct {
	title  string
	series []series
}

func listPanels() []panel {
	const blue, orange, grey, red, green = "#0072b2", "#e69f00", "#999999", "#d55e00", "#009e73"
	latency := func(class Class, fraction float64) func(*Interval) float64 {
		return func(i *Interval) float64 {
			if i.Classes[class].successCount() == 0 {
				return math.NaN()
			}
			return i.Classes[class].Latency.quantileMilliseconds(fraction)
		}
	}
	missPercent := func(class Class) func(*Interval) float64 {
		return func(i *Interval) float64 {
			return 100 * float64(i.Classes[class].missCount()) / float64(i.Classes[class].offeredCount())
		}
	}
	return []panel{
		{"Operations per second", []series{
			{"PUT offered", grey, func(i *Interval) float64 { return float64(i.combine(SmallPut, LargePut).offeredCount()) }},
			{"PUT acknowledged", blue, func(i *Interval) float64 { return float64(i.combine(SmallPut, LargePut).successCount()) }},
			{"GET", orange, func(i *Interval) float64 { return float64(i.combine(SmallGet, LargeGet).successCount()) }},
			{"any failed", red, func(i *Interval) float64 { all := i.combine(); return float64(all.offeredCount() - all.successCount()) }},
		}},
		{"Latency in ms, objects up to 1 MiB", []series{
			{"PUT p50", green, latency(SmallPut, 0.5)}, {"PUT p99", blue, latency(SmallPut, 0.99)}, {"GET p99", orange, latency(SmallGet, 0.99)},
		}},
		{"Late or failed, % of offered (objective: 1%)", []series{{"PUT", blue, missPercent(SmallPut)}, {"GET", orange, missPercent(SmallGet)}}},
	}
}

// WriteSVG plots throughput, latency and misses for each second.
func (r *Result) WriteSVG(output io.Writer, title string, markers []Marker) error {
	var svg strings.Builder
	panels := listPanels()
	height := titleHeight + len(panels)*(panelHeight+panelSpacing) + 16
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n", plotWidth, height)
	fmt.Fprintf(&svg, `<rect width="100%%" height="100%%" fill="white"/><text x="%d" y="22" font-size="16" font-weight="bold">%s</text>`+"\n", plotLeft, html.EscapeString(title))
	for index, panel := range panels {
		r.writePanel(&svg, panel, titleHeight+26+index*(panelHeight+panelSpacing), markers)
	}
	fmt.Fprintf(&svg, `<text x="%d" y="%d" text-anchor="middle">seconds</text></svg>`+"\n", (plotLeft+plotRight)/2, height-10)
	_, err := io.WriteString(output, svg.String())
	return err
}

// computeTickInterval returns the least of 1, 2 or 5 times a power of ten that divides maximum into at most tickCount parts.
func computeTickInterval(maximum, tickCount float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(maximum/tickCount)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*magnitude*tickCount >= maximum {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

func (r *Result) writePanel(svg *strings.Builder, panel panel, top int, markers []Marker) {
	values := make([][]float64, len(panel.series))
	maximum := 1.0
	for index, series := range panel.series {
		for second := range r.Timeline {
			value := series.getValue(&r.Timeline[second])
			if values[index] = append(values[index], value); value > maximum {
				maximum = value
			}
		}
	}
	valueInterval := computeTickInterval(maximum, 5)
	valueTickCount := math.Ceil(maximum / valueInterval)
	secondCount := float64(max(len(r.Timeline), 1))
	scaleX := func(second float64) float64 { return plotLeft + second/secondCount*(plotRight-plotLeft) }
	scaleY := func(value float64) float64 {
		return float64(top) + panelHeight*(1-value/(valueTickCount*valueInterval))
	}

	fmt.Fprintf(svg, `<text x="%d" y="%d" font-weight="bold">%s</text><text x="%d" y="%d" text-anchor="end">`, plotLeft, top-8, panel.title, plotRight, top-8)
	for _, series := range panel.series {
		fmt.Fprintf(svg, `<tspan dx="14" fill="%s">■ %s</tspan>`, series.color, series.label)
	}
	svg.WriteString("</text>\n")
	for tick := range int(valueTickCount) + 1 {
		value := float64(tick) * valueInterval
		fmt.Fprintf(svg, `<path d="M%d %.1fH%d" stroke="#e0e0e0"/><text x="%d" y="%.1f" text-anchor="end">%.7g</text>`+"\n",
			plotLeft, scaleY(value), plotRight, plotLeft-6, scaleY(value)+4, value)
	}
	for second := 0.0; second <= secondCount; second += max(computeTickInterval(secondCount, 12), 1) {
		fmt.Fprintf(svg, `<text x="%.1f" y="%d" text-anchor="middle">%g</text>`+"\n", scaleX(second), top+panelHeight+16, second)
	}
	for _, marker := range markers {
		fmt.Fprintf(svg, `<path d="M%.1f %dv%d" stroke="#555" stroke-dasharray="4 3"/><text x="%.1f" y="%d" fill="#555">%s</text>`+"\n",
			scaleX(marker.Second), top, panelHeight, scaleX(marker.Second)+4, top+12, html.EscapeString(marker.Label))
	}
	for index, series := range panel.series {
		fmt.Fprintf(svg, `<path fill="none" stroke-width="1.5" stroke="%s" d="`, series.color)
		command := 'M'
		for second, value := range values[index] {
			if math.IsNaN(value) {
				command = 'M'
				continue
			}
			fmt.Fprintf(svg, "%c%.1f %.1f", command, scaleX(float64(second)+0.5), scaleY(value))
			command = 'L'
		}
		svg.WriteString("\"/>\n")
	}
}
