package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/config"
	"github.com/tristore/tristore/internal/pki"
)

const defaultConfigPath = "/etc/tristore/cluster.toml"

func newInitCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "init",
		Short: "Validate a cluster file and generate its certificates and keys",
		Long: `Validate a cluster file and generate its certificates and keys.

Nothing that exists is replaced. Run it again after adding nodes to the file, to issue their
certificates.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := config.Load(configPath)
			if err != nil {
				return err
			}
			_, err = os.Stat(cluster.RootKeyPath())
			isNewCluster, hadAuthority := err != nil, pki.HasCertificate(cluster.SecurityDirectory, pki.AuthorityName)
			issuedNames, err := cluster.InitializeSecurity()
			if err != nil {
				return err
			}
			var s3KeyNotice string
			if _, err := os.Stat(cluster.S3KeyPath()); err == nil {
				s3KeyNotice = fmt.Sprintf("The key for S3 clients is in %s.\n", cluster.S3KeyPath())
			}
			fmt.Fprintf(command.OutOrStdout(), `%[1]s is valid: %[2]d nodes in sites %[3]q.
Issued %[4]d certificates in %[5]s.
The root key, for administration, is in %[6]s.
%[7]s
Copy to each node: the cluster file, ca.crt, NAME.crt and NAME.key; to nodes with the control role,
root-key.json too; to gateway and control nodes, master-key.json.
Keep ca.key and admin.key off the nodes. Then run on each node:

  tristore server --config %[1]s --node NAME
`, configPath, len(cluster.Nodes), cluster.SiteNames(), len(issuedNames), cluster.SecurityDirectory, cluster.RootKeyPath(), s3KeyNotice)
			notice := "The existing keys and certificates are unchanged."
			if isNewCluster {
				notice = "A new cluster forms if its data drives are mount points. Otherwise a control node may ask in its log\nfor a file that permits the creation."
			} else if !hadAuthority {
				notice = "The authority is new, so every node needs the new ca.crt and its new certificate.\nThe root key and the master key are unchanged."
			}
			fmt.Fprintf(command.OutOrStdout(), "\n%s\n", notice)
			if _, err := os.Stat(cluster.MasterKeyPath()); err == nil {
				fmt.Fprint(command.OutOrStdout(), "\n", formatBackupWarning(cluster.MasterKeyPath()))
			}
			return nil
		},
	}
	command.Flags().StringVar(&configPath, "config", cmp.Or(os.Getenv("TRISTORE_CONFIG"), defaultConfigPath), "cluster `file` ($TRISTORE_CONFIG)")
	return command
}
