package replication

import "bytes"

// confirmedSpans holds, by group ID, a descriptor that a local replica had while it was confirmed in this run.
//
// That replica had applied every split that was committed before the run. A group that starts strictly
// inside its span was therefore created during the run, and no earlier run can have voted or acknowledged
// an entry in it. This is the argument of applySplit, for a child that arrives as a snapshot instead.
type confirmedSpans map[uint64]*Descriptor

// recordSpan keeps the first descriptor of each group and incarnation, which is the widest.
func (s confirmedSpans) recordSpan(descriptor *Descriptor) {
	if known := s[descriptor.GroupId]; known == nil || GetIncarnation(known.Generation) != GetIncarnation(descriptor.Generation) {
		s[descriptor.GroupId] = descriptor
	}
}

func (s confirmedSpans) isCreatedInThisRun(child *Descriptor) bool {
	for _, ancestor := range s {
		isInside := ancestor.ContainsKey(child.StartKey) && !bytes.Equal(ancestor.StartKey, child.StartKey)
		if isInside && GetIncarnation(ancestor.Generation) == GetIncarnation(child.Generation) {
			return true
		}
	}
	return false
}

// confirmSkippedChild gives a replica that a snapshot creates the confirmation that applySplit would have
// given it, unless the store may have held its group before.
func (v *voter) confirmSkippedChild() {
	r := v.replica
	if r.host.tombstones[r.groupID] == nil && r.host.confirmedSpans.isCreatedInThisRun(r.descriptor) {
		r.election.Confirm()
	}
}
