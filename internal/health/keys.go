package health

import (
	"slices"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/encryption"
	"github.com/tristore/tristore/internal/encryption/keyring"
	"github.com/tristore/tristore/internal/release"
)

var (
	keyFileWrong = defineKind("KEY_FILE_WRONG", warning, "nodes have a master-key.json that cannot decrypt the objects, the access keys or the recovery points",
		"Copy the cluster's master-key.json to these nodes.")
	masterKeyPending = defineKind("MASTER_KEY_PENDING", warning, "a new master key is not active, because nodes have not reported it or the data drives lack its cluster key",
		"Copy the newest master-key.json to these nodes. Start or remove the nodes that are down, and the drives that do not answer.")
	masterKeyLost = defineKind("MASTER_KEY_LOST", critical, "a recovery has given up a master key, so the objects that it encrypted are unreadable",
		"If a copy of that master-key.json is found before another key is active, copy it to every gateway and control node. Otherwise upload again or delete what 'tristore admin damaged' lists, until it lists nothing.")
	encryptionInactive = defineKind("ENCRYPTION_INACTIVE", warning, "the cluster has no key with which to encrypt new objects",
		"Run 'tristore admin master-key create', back up the file, and copy it to every gateway and control node.")
)

func (s *Snapshot) addKeyFindings(findings *findingList) {
	findings.addIf(s.Supports(release.Encryption) && !s.IsEncrypted(), encryptionInactive, "objects and secret keys are stored in clear text")
	findings.addIf(s.IsEncrypted() && s.MasterKey == nil, encryptionInactive, "the master key is lost, so uploads are refused")
	encryptingID, nextID := s.formatMasterKeyIDs()
	findings.addIf(encryptingID != "" && nextID != "", masterKeyPending, "new objects are still encrypted under key %s", encryptingID)
	holders := s.ListKeyHolders()
	var pendingIDs []uint64
	for _, node := range holders {
		report := s.heartbeats[node.Id].GetKeys()
		if successorIDs := s.SelectSuccessorKeys(report.GetMasterKeyIds()); len(successorIDs) > 0 && s.Supports(release.Encryption) {
			pendingIDs = append(pendingIDs, successorIDs[0])
		}
	}
	pendingIDs = slices.Compact(slices.Sorted(slices.Values(pendingIDs)))
	for _, key := range s.ListLostMasterKeys() {
		findings.addIf(key.HolderName == "" && !key.Unused, masterKeyLost, "master key %s", key.ID)
		findings.addIf(key.HolderName != "" && s.MasterKey == nil, masterKeyLost, "master key %s, of which %s has a copy", key.ID, key.HolderName)
	}
	for _, node := range holders {
		problem := s.describeKeyProblem(node)
		findings.addIf(problem != "", keyFileWrong, "%s: %s", node.Name, problem)
		id, isMissing := findMissingKey(pendingIDs, s.heartbeats[node.Id].GetKeys().GetMasterKeyIds())
		findings.addIf(isMissing, masterKeyPending, "%s lacks key %v", node.Name, id)
	}
}

// ListLostMasterKeys returns the master keys that a recovery has given up.
func (s *Snapshot) ListLostMasterKeys() (lostKeys []adminapi.LostMasterKey) {
	for _, key := range s.KeyRing.GetKeys() {
		if !key.IsLost {
			continue
		}
		lost := adminapi.LostMasterKey{ID: encryption.KeyID(key.MasterKeyId).String(), Unused: slices.Contains(s.Header.UnusedLostKeyIds, key.MasterKeyId)}
		for _, node := range s.ListKeyHolders() {
			if slices.Contains(s.heartbeats[node.Id].GetKeys().GetMasterKeyIds(), key.MasterKeyId) {
				lost.HolderName = node.Name
			}
		}
		lostKeys = append(lostKeys, lost)
	}
	return slices.Compact(lostKeys)
}

// describeKeyProblem returns "" if the file of node holds the active master key.
func (s *Snapshot) describeKeyProblem(node *clusterpb.Node) string {
	report := s.heartbeats[node.Id].GetKeys()
	if report == nil || report.Failure != "" {
		return report.GetFailure()
	}
	if s.MasterKey != nil {
		if err := encryption.CheckKeyIDs(report.MasterKeyIds, encryption.KeyID(s.MasterKey.Id)); err != nil {
			return err.Error()
		}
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

// formatMasterKeyIDs returns the fields MasterKeyID and NextMasterKeyID of adminapi.RecoveryStatus.
func (s *Snapshot) formatMasterKeyIDs() (encryptingID, nextID string) {
	if s.MasterKey == nil {
		return "", ""
	}
	writeKey := keyring.FindWriteKey(s.Map)
	if writeKey != nil {
		encryptingID = encryption.KeyID(writeKey.MasterKeyId).String()
	}
	if writeKey.GetMasterKeyId() != s.MasterKey.Id {
		nextID = encryption.KeyID(s.MasterKey.Id).String()
	}
	return encryptingID, nextID
}
