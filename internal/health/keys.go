package health

import (
	"slices"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/release"
)

var (
	keyFileWrong = defineKind("KEY_FILE_WRONG", warning, "nodes have key files that cannot decrypt the objects, the access keys or the recovery points",
		"Copy the cluster's master-key.json to these nodes. If it has none, run 'tristore admin master-key create', and keep the former root-key.json until that key is active.")
	masterKeyPending = defineKind("MASTER_KEY_PENDING", warning, "a new master key is not active, because nodes have not reported it",
		"Copy the newest master-key.json to these nodes. Start or remove those that are down.")
	masterKeyLost = defineKind("MASTER_KEY_LOST", critical, "a recovery has given up a master key, so the objects that it encrypted are unreadable",
		"If a copy of that master-key.json is found before another key is active, copy it to every gateway and control node. Otherwise upload the objects again.")
	encryptionInactive = defineKind("ENCRYPTION_INACTIVE", warning, "the cluster has no key with which to encrypt new objects",
		"Run 'tristore admin master-key create', and copy the file to every gateway and control node.")
)

func (s *Snapshot) addKeyFindings(findings *findingList) {
	findings.addIf(s.Supports(release.Encryption) && !s.IsEncrypted(), encryptionInactive, "objects and secret keys are stored in clear text")
	findings.addIf(s.IsEncrypted() && s.MasterKey == nil, encryptionInactive, "the master key is lost, so uploads are refused")
	holders := s.ListKeyHolders()
	var pendingIDs, runningRootKeyIDs []uint64
	for _, node := range holders {
		report := s.heartbeats[node.Id].GetKeys()
		if successorIDs := s.SelectSuccessorKeys(report.GetMasterKeyIds()); len(successorIDs) > 0 && s.Supports(release.MasterKey) {
			pendingIDs = append(pendingIDs, successorIDs[0])
		}
		if id := report.GetRunningRootKeyId(); id != 0 && s.MasterKey == nil {
			runningRootKeyIDs = append(runningRootKeyIDs, id)
		}
	}
	pendingIDs = slices.Compact(slices.Sorted(slices.Values(pendingIDs)))
	for _, key := range s.KeyRing.GetKeys() {
		holdsKey := func(node *clusterpb.Node) bool {
			return slices.Contains(s.heartbeats[node.Id].GetKeys().GetMasterKeyIds(), key.MasterKeyId)
		}
		findings.addIf(key.IsLost && !slices.ContainsFunc(holders, holdsKey), masterKeyLost, "master key %v", encryption.KeyID(key.MasterKeyId))
	}
	for _, node := range holders {
		problem := s.describeKeyProblem(node, runningRootKeyIDs)
		findings.addIf(problem != "", keyFileWrong, "%s: %s", node.Name, problem)
		id, isMissing := findMissingKey(pendingIDs, s.heartbeats[node.Id].GetKeys().GetMasterKeyIds())
		findings.addIf(isMissing, masterKeyPending, "%s lacks key %v", node.Name, id)
	}
}

// describeKeyProblem returns "" if the files of node hold the active master key and, on a control node, runningRootKeyIDs.
func (s *Snapshot) describeKeyProblem(node *clusterpb.Node, runningRootKeyIDs []uint64) string {
	report := s.heartbeats[node.Id].GetKeys()
	if report == nil || report.Failure != "" {
		return report.GetFailure()
	}
	if s.MasterKey != nil {
		if err := encryption.CheckKeyIDs(report.MasterKeyIds, encryption.KeyID(s.MasterKey.Id)); err != nil {
			return err.Error()
		}
	}
	if _, isMissing := findMissingKey(runningRootKeyIDs, report.RootKeyIds); isMissing && node.Roles.GetControl() {
		return "root-key.json lacks the secret with which a control node has started"
	}
	return ""
}

func findMissingKey(requiredIDs, heldIDs []uint64) (id encryption.KeyID, isMissing bool) {
	for _, requiredID := range requiredIDs {
		if !slices.Contains(heldIDs, requiredID) {
			return encryption.KeyID(requiredID), true
		}
	}
	return 0, false
}

// formatMasterKeyID returns "" if no master key is active.
func (s *Snapshot) formatMasterKeyID() string {
	if s.MasterKey == nil {
		return ""
	}
	return encryption.KeyID(s.MasterKey.Id).String()
}
