// Package crc32c computes the CRC32C of object bytes and shard blocks. Unlike hash/crc32, it uses 512-bit
// carry-less multiplication if the processor has it. journal/gateway-cpu.md has the measurements.
package crc32c

import "hash/crc32"

var table = crc32.MakeTable(crc32.Castagnoli)

// Update is crc32.Update with the Castagnoli polynomial. The checksum of no bytes is zero.
func Update(checksum uint32, data []byte) uint32 {
	checksum, remainder := updateWithBatches(checksum, data)
	return crc32.Update(checksum, table, remainder)
}
