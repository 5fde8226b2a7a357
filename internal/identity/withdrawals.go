package identity

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/drive"
	"github.com/tristore/tristore/internal/timing"
)

// docs/formats/identity.md describes the withdrawal file.
const (
	withdrawalFileName     = "withdrawals"
	withdrawalMagic        = "TRISWDR1"
	withdrawalBodyOffset   = len(withdrawalMagic) + 8
	maxWithdrawalBytes     = 16 << 20
	withdrawalSaveInterval = time.Second
)

// withdrawalFile is the copy of the withdrawals in one of the node's directories.
type withdrawalFile struct {
	read func() ([]byte, error)
	// write fails unless the directory belongs to this node in the cluster clusterID.
	write func(clusterID uint64, contents []byte) error
	// stored is nil while the file is absent or damaged.
	stored atomic.Pointer[clusterpb.MapUpdate]
	// isBusy is set during I/O, so that a hung drive occupies one goroutine.
	isBusy atomic.Bool
}

// loadWithdrawals reads the copy in each directory, and waits for a hung one for driveReadTimeout.
func (r *Resolver) loadWithdrawals() {
	for _, filesystem := range r.config.Drives {
		r.withdrawalFiles = append(r.withdrawalFiles, &withdrawalFile{
			read: func() ([]byte, error) { return drive.ReadRootFile(filesystem, withdrawalFileName) },
			write: func(clusterID uint64, contents []byte) error {
				return drive.WriteRootFile(filesystem, clusterID, r.config.NodeID, withdrawalFileName, contents)
			},
		})
	}
	if r.config.Directory != "" {
		r.withdrawalFiles = append(r.withdrawalFiles, &withdrawalFile{
			read:  func() ([]byte, error) { return r.readFile(withdrawalFileName, maxWithdrawalBytes) },
			write: r.writeIndexWithdrawals,
		})
	}
	completions := make(chan struct{}, len(r.withdrawalFiles))
	for _, file := range r.withdrawalFiles {
		file.isBusy.Store(true)
		go func() {
			contents, _ := file.read() // The owner of the directory reports its errors.
			file.stored.Store(decodeWithdrawals(contents))
			file.isBusy.Store(false)
			completions <- struct{}{}
		}()
	}
	timeout := time.After(driveReadTimeout)
	for range r.withdrawalFiles {
		select {
		case <-completions:
		case <-timeout:
			return
		}
	}
}

func (r *Resolver) writeIndexWithdrawals(clusterID uint64, contents []byte) error {
	if found, err := r.readLabelFile(); err != nil || found.clusterID != clusterID || found.nodeID != r.config.NodeID {
		return errors.New("the index directory is not labeled for this node")
	}
	return r.replaceFile(withdrawalFileName, contents)
}

// BuildStoredWithdrawals returns a map that has only the nodes with a withdrawal, from the newest stored copy.
func (r *Resolver) BuildStoredWithdrawals() *cluster.Map {
	newest := cluster.NewEmptyMap()
	for _, file := range r.withdrawalFiles {
		if stored := file.stored.Load(); stored.GetVersion() > newest.Version && stored.Header.GetClusterId() == r.ClusterID() {
			newest, _ = cluster.NewEmptyMap().Apply(stored) // It has no base version.
		}
	}
	return newest
}

// saveWithdrawals keeps every copy equal to the withdrawals of the node's map, until ctx ends.
func (r *Resolver) saveWithdrawals(ctx context.Context) {
	var current *clusterpb.MapUpdate
	for timing.Sleep(ctx, withdrawalSaveInterval) {
		if !r.state.Load().hasMap {
			continue
		}
		if m := r.getMap(); m.Version != current.GetVersion() {
			current = extractWithdrawals(m)
		}
		for _, file := range r.withdrawalFiles {
			if current != nil && !slices.EqualFunc(file.stored.Load().GetNodes(), current.Nodes, (*clusterpb.Node).EqualVT) && !file.isBusy.Swap(true) {
				go file.save(current)
			}
		}
	}
}

func (f *withdrawalFile) save(withdrawals *clusterpb.MapUpdate) {
	defer f.isBusy.Store(false)
	if f.write(withdrawals.Header.ClusterId, encodeWithdrawals(withdrawals)) == nil {
		f.stored.Store(withdrawals)
	}
}

// extractWithdrawals returns the part of m that decides whether a certificate is withdrawn.
func extractWithdrawals(m *cluster.Map) *clusterpb.MapUpdate {
	update := &clusterpb.MapUpdate{Version: m.Version, Header: &clusterpb.Header{ClusterId: m.Header.ClusterId, ClusterVersion: m.Header.ClusterVersion}}
	for _, node := range m.Nodes {
		kept := &clusterpb.Node{
			Id: node.Id, Name: node.Name, CertificateId: node.CertificateId,
			WithdrawnCertificateIds: node.WithdrawnCertificateIds, CertificateFloorMs: node.CertificateFloorMs,
		}
		if node.State == clusterpb.Node_REMOVED {
			kept.State = node.State
		}
		if kept.State == clusterpb.Node_REMOVED || len(kept.WithdrawnCertificateIds) > 0 || kept.CertificateFloorMs > 0 {
			update.Nodes = append(update.Nodes, kept)
		}
	}
	slices.SortFunc(update.Nodes, func(a, b *clusterpb.Node) int { return cmp.Compare(a.Id, b.Id) })
	return update
}

func encodeWithdrawals(withdrawals *clusterpb.MapUpdate) []byte {
	body, _ := withdrawals.MarshalVT() // It cannot fail for this message.
	header := binary.LittleEndian.AppendUint32([]byte(withdrawalMagic), uint32(len(body)))
	return append(binary.LittleEndian.AppendUint32(header, crc32.ChecksumIEEE(body)), body...)
}

// decodeWithdrawals returns nil for damaged contents, and ignores padding.
func decodeWithdrawals(contents []byte) *clusterpb.MapUpdate {
	if len(contents) < withdrawalBodyOffset || !bytes.HasPrefix(contents, []byte(withdrawalMagic)) {
		return nil
	}
	fields, body := contents[len(withdrawalMagic):], contents[withdrawalBodyOffset:]
	body = body[:min(len(body), int(binary.LittleEndian.Uint32(fields)))]
	withdrawals := &clusterpb.MapUpdate{}
	if crc32.ChecksumIEEE(body) != binary.LittleEndian.Uint32(fields[4:]) || withdrawals.UnmarshalVT(body) != nil {
		return nil
	}
	return withdrawals
}
