package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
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
	return newCommandGroup("master-key", "Create or rotate the master key in the security directory", create, rotate)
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
	if err := checkPredecessor(command, flags, predecessor); err != nil {
		return err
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
	fmt.Fprintf(command.OutOrStdout(), `Wrote master key %v to %s.
Back up that file, and then copy it to every gateway and control node. No restart is needed.
'tristore admin status' shows the key once all of them hold it.
`, key.ID(), path)
	return nil
}

// checkPredecessor fails unless predecessor holds the active master key, if any. Otherwise its successor could never
// become active, and would overwrite the nodes' copies of the active key.
func checkPredecessor(command *cobra.Command, flags *adminFlags, predecessor *encryption.MasterKey) error {
	client, err := flags.connect()
	if err != nil {
		return err
	}
	status, err := adminapi.GetStatus.Call(command.Context(), client, adminapi.Empty{})
	switch {
	case err != nil:
		return err
	case !status.Control.Reachable:
		return errors.New("control has no leader, so the active master key is unknown")
	case status.Recovery.MasterKeyID == "":
		return nil
	}
	activeID, err := strconv.ParseUint(status.Recovery.MasterKeyID, 16, 64)
	if err != nil {
		return err
	}
	if err := predecessor.CheckKey(encryption.KeyID(activeID)); err != nil {
		return fmt.Errorf("%w; copy the file from a gateway, a control node or the backup", err)
	}
	return nil
}

// generateReplacementKey prints the key before the recovery installs it, so that an interruption cannot lose it.
func generateReplacementKey(output io.Writer) *clusterpb.AccessKey {
	key := config.GenerateRootKey()
	fmt.Fprintf(output, "Keep this administrator's key. It is valid if this run restores control:\n  TRISTORE_ACCESS_KEY=%s TRISTORE_SECRET_KEY=%s\n", key.AccessKey, key.SecretKey)
	return &clusterpb.AccessKey{Id: key.AccessKey, Secret: key.SecretKey, Owner: "root", Admin: true, CreatedMs: time.Now().UnixMilli()}
}
