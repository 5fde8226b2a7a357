package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin"
	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/pki"
	"github.com/tristore/tristore/internal/recovery"
	"github.com/tristore/tristore/internal/rpc"
)

const attestTimeout = 15 * time.Second

func newAttestCommand(flags *adminFlags) *cobra.Command {
	var isConfirmed, acceptDataLoss, releasesWitnesses bool
	var lostNodeNames []string
	command := &cobra.Command{
		Use: "attest NODE...", Short: "Restore a quorum by attesting that the nodes' disks were not rolled back", Args: cobra.MinimumNArgs(1),
		Long: `Restore a quorum by attesting that the nodes' disks were not rolled back.

A restarted store proves that it is current by voters in all three sites, or by witnesses that
have kept running. Without them it may have been restored from a copy, so its groups wait,
and 'tristore admin health' prints this command with the nodes to name. Do not attest a node whose
index directory was restored from a snapshot or a backup: that can lose acknowledged writes.

After a site outage, a store may also wait for its witnesses, which this command then names. Start
them. If that is impossible, add --without-witnesses, and discard every earlier snapshot of the node:
the witnesses would not notice its restore.

A store that is known to be rolled back is refused, and a contradicted replica stays stopped, unless
you add --accept-data-loss. That is a metadata recovery from the rows of the running voters: it replaces
every group that has no quorum without the named nodes, and suspends garbage collection until
'tristore admin recover --release'. See "A restored index directory" in docs/operations.md.

It uses the admin certificate in the security directory, and works without a control quorum.`,
		ValidArgsFunction: flags.completeNames(listNodeNames),
		RunE: func(command *cobra.Command, names []string) error {
			if !isConfirmed {
				return errors.New("a false attestation can lose acknowledged writes; read 'tristore admin attest --help', then repeat it with --confirm")
			}
			if acceptDataLoss {
				return flags.runWithRecoveryClient(command, func(client *recovery.Client) error {
					result, err := client.AcceptDataLoss(command.Context(), names, lostNodeNames...)
					if err != nil {
						return describeUnfinishedRecovery(result, err)
					}
					return reportRecovery(command, flags, client, result, "")
				})
			}
			if len(lostNodeNames) > 0 {
				return errors.New("--lost needs --accept-data-loss")
			}
			confirmedCounts, err := attestNodes(command.Context(), flags.configPath, names, releasesWitnesses)
			if flags.printJSON {
				return errors.Join(err, writeJSON(command.OutOrStdout(), map[string]any{"confirmed_replicas": confirmedCounts}))
			}
			for _, name := range names {
				if count, found := confirmedCounts[name]; found {
					fmt.Fprintf(command.OutOrStdout(), "%s: confirmed %d replicas\n", name, count)
				}
			}
			return err
		},
	}
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "confirm that the disks were not rolled back")
	command.Flags().BoolVar(&acceptDataLoss, "accept-data-loss", false, "continue with stores that are known to lack acknowledged writes")
	command.Flags().BoolVar(&releasesWitnesses, "without-witnesses", false, "stop waiting for witnesses that cannot be started")
	addLostFlag(command, flags, &lostNodeNames)
	return command
}

// completeAttestCommand adds the cluster file to the attest command that ends remedy, if there is one.
func (f *adminFlags) completeAttestCommand(remedy string) string {
	if !strings.HasSuffix(remedy, adminapi.AttestationSuffix) || f.configPath == defaultConfigPath {
		return remedy
	}
	return remedy + " --config " + quoteShellWord(f.configPath)
}

func quoteShellWord(word string) string {
	const plainCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789/._-"
	if strings.Trim(word, plainCharacters) == "" {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// attestNodes returns the number of confirmed replicas of each node that answered.
func attestNodes(ctx context.Context, configPath string, names []string, releasesWitnesses bool) (map[string]int, error) {
	cluster, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	nodes, addresses := make([]*config.Node, len(names)), map[uint32]string{}
	for index, name := range names {
		if nodes[index], err = cluster.FindNode(name); err != nil {
			return nil, err
		}
		addresses[nodes[index].ID()] = nodes[index].Address
	}
	credentials, err := pki.LoadCredentials(cluster.SecurityDirectory, pki.AdminName, pki.AdminNodeID)
	if err != nil {
		return nil, err
	}
	transport := rpc.New(rpc.Config{NodeID: pki.AdminNodeID, Credentials: credentials, Resolve: func(nodeID uint32) (string, bool) {
		address, found := addresses[nodeID]
		return address, found
	}})
	defer transport.Close()
	confirmedCounts := map[string]int{}
	var errs []error
	for _, node := range nodes {
		ctx, cancel := context.WithTimeout(ctx, attestTimeout)
		count, err := admin.Attest(ctx, transport, node.ID(), releasesWitnesses)
		cancel()
		if err != nil {
			errs = append(errs, fmt.Errorf("attest %s: %w", node.Name, err))
		} else {
			confirmedCounts[node.Name] = count
		}
	}
	return confirmedCounts, errors.Join(errs...)
}
