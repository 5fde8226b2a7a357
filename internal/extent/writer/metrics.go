package writer

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent"
)

type writerMetrics struct {
	stripeRecords, stripeSeconds                           prometheus.Observer
	payloadBytes, unitBytes, openedExtents                 prometheus.Counter
	failovers, skippedUnits, twoSiteStripes, failedRecords prometheus.Counter
}

func newWriterMetrics(registerer prometheus.Registerer) writerMetrics {
	factory := extent.MetricFactory{Registerer: registerer, Class: drive.ClassClient}
	return writerMetrics{
		stripeRecords:  factory.NewHistogram("stripe_records", "Records in each stripe.", prometheus.ExponentialBuckets(1, 2, 11)),
		stripeSeconds:  factory.NewHistogram("stripe_seconds", "Time from closing a stripe to its acknowledgment.", prometheus.ExponentialBuckets(0.001, 2, 14)),
		payloadBytes:   factory.NewCounter("payload_bytes_total", "Payload bytes of the stripes sent."),
		unitBytes:      factory.NewCounter("unit_bytes_total", "Bytes sent to drives, with parity and padding."),
		openedExtents:  factory.NewCounter("opened_total", "Extents that received a first stripe."),
		failovers:      factory.NewCounter("failovers_total", "Extents whose unacknowledged stripes were written again elsewhere."),
		skippedUnits:   factory.NewCounter("skipped_units_total", "Units not sent because their drive was unavailable."),
		twoSiteStripes: factory.NewCounter("two_site_stripes_total", "Stripes sent in a two-site geometry."),
		failedRecords:  factory.NewCounter("failed_records_total", "Records refused because no placement group was writable."),
	}
}
