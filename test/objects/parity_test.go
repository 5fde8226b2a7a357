package objects

import (
	"crypto/subtle"
	"testing"

	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/rpc"
)

func TestExtentWithWrongParityIsRewritten(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fixture) {
		const paritySlot = 6
		data := generateBytes(1, 10_000)
		f.putObject("key", data)
		f.waitUntilCollected()
		locator := f.getFirstLocator("key")
		drives, shard := f.Node(0).Drives, drive.LocateShard(f.Node(0).Control.Map(), locator.ExtentId, paritySlot)
		block, err := drives.Read(t.Context(), drive.ClassRepair, shard, locator.StripeBlock, 1)
		requireError(t, err, nil)
		// Every checksum stays valid, as after a faulty encoder, because this is the polynomial of CRC32C.
		subtle.XORBytes(block.Bytes[1000:], block.Bytes[1000:], []byte{0xf1, 0x76, 0xec, 0x05, 0x01})
		requireError(t, drives.WriteRepair(t.Context(), drive.ClassRepair, shard, locator.StripeBlock, rpc.Payload{Bytes: block.Bytes}), nil)
		f.waitUntilDeleted(locator.ExtentId)
		f.requireContent(1, "key", data)
	}, "scrub_period=20s", "audit_period=1h")
}
