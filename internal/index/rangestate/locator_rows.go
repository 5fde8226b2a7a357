package rangestate

import (
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/index/indexpb"
	"github.com/tristore/tristore/internal/replication"
	"github.com/tristore/tristore/internal/rpc"
)

// locatorRow is a decoded row that holds locators.
type locatorRow struct {
	rowKey  []byte // Valid during the visit.
	message interface {
		rpc.Message
		IsEncrypted() bool
	}
	locators *[]*clusterpb.Locator // The field of message.
}

// locatorRowKind is one kind of row that can hold locators.
type locatorRowKind struct {
	// makeSpan returns the row keys of this kind that belong to keys.
	makeSpan func(keys indexkey.Span) replication.Span
	// visitRows is visitLocatorRows for this kind.
	visitRows func(reader rowReader, key []byte, extentIDs []uint64, visit func(locatorRow)) error
	// addToPage adds the rows in span to page, or returns errPageFull. It is a sequential scan, which
	// saves the seek of visitRows for each key.
	addToPage func(page *referencePage, reader rowReader, span replication.Span) error
}

// locatorRowKinds is the only list of the rows that hold locators. The collector's proofs, the audit, the
// repacker's relocations and the usage scan iterate over it. The collector would delete the data of a
// kind that is missing here.
var locatorRowKinds = []locatorRowKind{
	{makeObjectSpan, visitObjectRow, (*referencePage).addObjects},
	{makeHistorySpan, visitHistoryRows, (*referencePage).addHistories},
	{makeUploadSpan, visitPartRows, (*referencePage).addUploads},
}

// visitLocatorRows calls visit for every row of key that can hold locators. If the sorted extentIDs is
// not empty, it may skip rows that refer to none of them.
func visitLocatorRows(reader rowReader, key []byte, extentIDs []uint64, visit func(locatorRow)) error {
	for _, kind := range locatorRowKinds {
		if err := kind.visitRows(reader, key, extentIDs, visit); err != nil {
			return err
		}
	}
	return nil
}

func visitObjectRow(reader rowReader, key []byte, _ []uint64, visit func(locatorRow)) error {
	object, err := loadObject(reader, key)
	if object == nil || err != nil {
		return err
	}
	visit(locatorRow{MakeObjectKey(key), object, &object.Locators})
	return nil
}

func visitHistoryRows(reader rowReader, key []byte, extentIDs []uint64, visit func(locatorRow)) error {
	return visitHistory(reader, key, extentIDs, func(version *indexpb.Object) error {
		visit(locatorRow{makeHistoryKey(key, version.VersionNumber), version, &version.Locators})
		return nil
	})
}

func visitPartRows(reader rowReader, key []byte, _ []uint64, visit func(locatorRow)) error {
	return scanUploadRows(reader, makePrefixSpan(makeUploadsPrefix(key)), func(rowKey []byte, part *indexpb.Part) error {
		if part != nil {
			visit(locatorRow{rowKey, part, &part.Locators})
		}
		return nil
	})
}
