package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
)

func TestGrowthNeedsTheSitesAndTheUsageOfTheCluster(t *testing.T) {
	for expected, modify := range map[string]func(*config.Cluster, *adminapi.NodeList){
		"<nil>":                            func(*config.Cluster, *adminapi.NodeList) {},
		"the name of a site cannot change": func(file *config.Cluster, _ *adminapi.NodeList) { file.Nodes[2].Site = "renamed" },
		`node "a" in site "b"`: func(file *config.Cluster, _ *adminapi.NodeList) {
			file.Nodes[0].Site = "b"
			file.Nodes[1].Site = "a"
		},
		"no control leader":    func(_ *config.Cluster, list *adminapi.NodeList) { list.Cached = true },
		`no drive of site "b"`: func(_ *config.Cluster, list *adminapi.NodeList) { list.Nodes[1].Drives[0].Online = false },
	} {
		var file config.Cluster
		var list adminapi.NodeList
		for _, name := range []string{"a", "b", "c"} {
			file.Nodes = append(file.Nodes, config.Node{Name: name, Site: name})
			list.Nodes = append(list.Nodes, adminapi.Node{Name: name, Site: name, Drives: []adminapi.Drive{{Online: true}}})
		}
		modify(&file, &list)
		if err := checkGrowthInputs(&file, list); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
