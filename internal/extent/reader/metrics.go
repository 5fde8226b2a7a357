package reader

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/extent"
)

type readerMetrics struct {
	reads, cacheHits, degradedReads, hedgedReads, damagedShards, failedReads prometheus.Counter
	shardReads, shardReadBytes                                               prometheus.Counter
}

func newReaderMetrics(registerer prometheus.Registerer, class drive.Class) readerMetrics {
	factory := extent.MetricFactory{Registerer: registerer, Class: class}
	return readerMetrics{
		reads:          factory.NewCounter("reads_total", "Record reads."),
		cacheHits:      factory.NewCounter("cache_hits_total", "Record reads served from the cache."),
		shardReads:     factory.NewCounter("shard_reads_total", "Drive requests of reads, including decoding and hedging."),
		shardReadBytes: factory.NewCounter("shard_read_bytes_total", "Bytes that reads requested from drives."),
		degradedReads:  factory.NewCounter("degraded_reads_total", "Reads that decoded data from parity."),
		hedgedReads:    factory.NewCounter("hedged_reads_total", "Reads that asked further drives because one was slow."),
		damagedShards:  factory.NewCounter("damaged_shards_total", "Shards reported for repair by reads."),
		failedReads:    factory.NewCounter("failed_reads_total", "Reads of existing extents that could not be decoded."),
	}
}
