// Package compatibility tests that this version opens the data directories of earlier versions.
//
// Each archive in testdata holds the index directories and drives of a 12-node cluster, and is never
// rewritten. A release that changes a disk format adds one:
//
//	go test ./test/compatibility -run TestCurrentVersion -write-archive testdata/VERSION.tar.zst
//	scripts/write-release-archive BINARY test/compatibility/testdata/VERSION-processes.tar.zst
package compatibility
