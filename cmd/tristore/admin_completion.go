package main

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/config"
)

// completeNames returns a shell completion that offers names from the cluster file.
func (f *adminFlags) completeNames(listNames func(*config.Cluster) []string) cobra.CompletionFunc {
	return func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
		cluster, err := config.Load(f.configPath)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return listNames(cluster), cobra.ShellCompDirectiveNoFileComp
	}
}

func listNodeNames(cluster *config.Cluster) (names []string) {
	for _, node := range cluster.Nodes {
		names = append(names, node.Name)
	}
	return names
}

func listTargetNames(cluster *config.Cluster) []string {
	names := append(cluster.SiteNames(), listNodeNames(cluster)...)
	for _, node := range cluster.Nodes {
		if rack := node.Site + "/" + node.Rack; node.Rack != "" && !slices.Contains(names, rack) {
			names = append(names, rack)
		}
		for _, path := range node.Drives {
			names = append(names, node.Name+":"+path)
		}
	}
	return names
}
