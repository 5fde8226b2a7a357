package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/encryption"
)

func newMasterKeyCommand(flags *adminFlags) *cobra.Command {
	create := &cobra.Command{
		Use: "create", Short: "Write the first master-key.json of an upgraded cluster", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return generateMasterKey(command, flags, false) },
	}
	rotate := &cobra.Command{
		Use: "rotate", Short: "Replace master-key.json by a new key that also holds the former ones", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return generateMasterKey(command, flags, true) },
	}
	verify := &cobra.Command{
		Use: "verify FILE", Short: "Check that a backup of master-key.json decrypts every object", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return verifyMasterKey(command, flags, arguments[0])
		},
	}
	return newCommandGroup("master-key", "Create, rotate or verify the master key", create, rotate, verify)
}

func generateMasterKey(command *cobra.Command, flags *adminFlags, isRotation bool) error {
	cluster, err := config.Load(flags.configPath)
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	predecessor, err := cluster.LoadMasterKey()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// Otherwise the successor could never become active, and would overwrite the nodes' copies of the active key.
	_, lostKeys, err := checkActiveKey(command, flags, predecessor)
	if err != nil {
		return err
	}
	for _, lost := range lostKeys {
		if lost.HolderName != "" && checkKeyID(predecessor, lost.ID) != nil {
			return fmt.Errorf("%s still has master key %s, which a recovery has given up, and a new file would overwrite it; "+
				"copy master-key.json from that node to this machine, and to every gateway and control node", lost.HolderName, lost.ID)
		}
	}
	path := cluster.MasterKeyPath()
	switch {
	case isRotation && predecessor == nil:
		return fmt.Errorf("%s does not exist; run 'tristore admin master-key create'", path)
	case !isRotation && predecessor != nil:
		return fmt.Errorf("%s exists; 'tristore admin master-key rotate' replaces it", path)
	}
	key, err := cluster.GenerateMasterKey(predecessor)
	if err != nil {
		return err
	}
	if flags.printJSON {
		return writeJSON(command.OutOrStdout(), map[string]string{"id": key.ID().String(), "path": path})
	}
	fmt.Fprintf(command.OutOrStdout(), `Wrote master key %v.

%s
Only then copy the file to every gateway and control node. No restart is needed.
'tristore admin status' shows the key once all of them hold it.
`, key.ID(), formatBackupWarning(path))
	return nil
}

func formatBackupWarning(masterKeyPath string) string {
	return fmt.Sprintf(`BACK UP %s NOW, in two places outside the cluster.
If every copy of that file is lost, every object is lost: no recovery can decrypt it.
While the cluster runs, check each backup with 'tristore admin master-key verify FILE'.
`, masterKeyPath)
}

func verifyMasterKey(command *cobra.Command, flags *adminFlags, path string) error {
	key, err := config.LoadMasterKey(path)
	if err != nil {
		return err
	}
	activeID, lostKeys, err := checkActiveKey(command, flags, key)
	switch {
	case err != nil:
		return err
	case activeID == 0:
		return errors.New("no master key is active; 'tristore admin health' names the remedy")
	}
	if pendingID := findNewestLocalKey(flags.configPath, activeID); key.CheckKey(pendingID) != nil {
		return fmt.Errorf("%s lacks master key %v, which a rotation has written and which is not active yet; back up the new master-key.json", path, pendingID)
	}
	for _, lost := range lostKeys {
		if !lost.Unused && checkKeyID(key, lost.ID) != nil {
			return fmt.Errorf("%s holds the active master key %v, but decrypts no object of master key %s, which a recovery has given up", path, activeID, lost.ID)
		}
	}
	if flags.printJSON {
		return writeJSON(command.OutOrStdout(), map[string]string{"id": key.ID().String(), "active_id": activeID.String()})
	}
	fmt.Fprintf(command.OutOrStdout(), "%s holds the active master key %v.\n", path, activeID)
	if key.ID() != activeID {
		fmt.Fprintf(command.OutOrStdout(), "It also holds master key %v, which becomes active once every gateway and control node has it.\n", key.ID())
	}
	return nil
}

// findNewestLocalKey returns the ID of the master-key.json of configPath if that file holds activeID, and otherwise activeID.
// A machine that only verifies backups needs neither file.
func findNewestLocalKey(configPath string, activeID encryption.KeyID) encryption.KeyID {
	cluster, err := config.Load(configPath)
	if err != nil {
		return activeID
	}
	local, err := cluster.LoadMasterKey()
	if err != nil || local.CheckKey(activeID) != nil {
		return activeID
	}
	return local.ID()
}

// checkActiveKey returns the ID of the active master key, or zero if there is none, and the lost keys. It fails unless file holds the active one.
func checkActiveKey(command *cobra.Command, flags *adminFlags, file *encryption.MasterKey) (activeID encryption.KeyID, lostKeys []adminapi.LostMasterKey, err error) {
	client, err := flags.connect()
	if err != nil {
		return 0, nil, err
	}
	status, err := adminapi.GetStatus.Call(command.Context(), client, adminapi.Empty{})
	activeText := cmp.Or(status.Recovery.NextMasterKeyID, status.Recovery.MasterKeyID)
	switch {
	case err != nil:
		return 0, nil, err
	case !status.Control.Reachable:
		return 0, nil, errors.New("control has no leader, so the active master key is unknown")
	case activeText == "":
		return 0, status.Recovery.LostMasterKeys, nil
	}
	if activeID, err = parseKeyID(activeText); err != nil {
		return 0, nil, err
	}
	if err := file.CheckKey(activeID); err != nil {
		return 0, nil, fmt.Errorf("%w; copy the file from a gateway or a control node", err)
	}
	return activeID, status.Recovery.LostMasterKeys, nil
}

func parseKeyID(text string) (encryption.KeyID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	return encryption.KeyID(id), err
}

// checkKeyID fails unless file, which may be nil, holds the key whose ID is text.
func checkKeyID(file *encryption.MasterKey, text string) error {
	id, err := parseKeyID(text)
	return cmp.Or(err, file.CheckKey(id))
}
