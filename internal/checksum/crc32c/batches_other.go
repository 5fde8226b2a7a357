//go:build !amd64

package crc32c

func updateWithBatches(checksum uint32, data []byte) (_ uint32, remainder []byte) {
	return checksum, data
}
