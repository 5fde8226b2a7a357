// Package operator checks invariant I15 in both fault harnesses. An Operator does whatever the guards of
// the admin API approve, and a HealthOracle compares reported health with the harness's own knowledge.
package operator

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/config"
)

const requestTimeout = 10 * time.Second

// Machines is the hardware of a cluster. Nodes are identified by their index in the cluster file.
type Machines interface {
	// StopNode has no effect on a stopped node. The node stays stopped until StartNode.
	StopNode(index int)
	StartNode(index int)
	// EmptyIndexDirectory is called only for a stopped node.
	EmptyIndexDirectory(index int)
	EmptyDrive(index, driveIndex int)
}

// Operator never waits for health and never accepts data loss. It stops or destroys whatever a guard
// approves, so the harness's checks of the history and of convergence show whether the approval was safe.
type Operator struct {
	Nodes    []config.Node
	Machines Machines
	// NewClient returns a client of the running nodes.
	NewClient func() *adminapi.Client
	Random    *rand.Rand
	Logf      func(format string, arguments ...any)

	stoppedNodes []int
	// inactiveTargets may be draining or removed.
	inactiveTargets map[string]bool
}

// Act performs one random procedure, as far as the guards approve it.
func (o *Operator) Act() {
	procedures := []func(index int){
		o.stopNode, o.stopSite, o.startNode, o.replaceIndexDrive, o.replaceIndexDrive, o.replaceIndexDrive,
		o.replaceDataDrive, o.replaceMachine, o.drainDrive, o.retireDrive, o.removeStoppedNodes,
	}
	procedures[o.Random.IntN(len(procedures))](o.Random.IntN(len(o.Nodes)))
}

// Finish starts the stopped nodes, and takes back every drain and removal. The caller repeats it after an error.
func (o *Operator) Finish() error {
	for len(o.stoppedNodes) > 0 {
		o.startNode(0)
	}
	for _, target := range slices.Sorted(maps.Keys(o.inactiveTargets)) {
		if _, err := call(o.NewClient(), adminapi.Activate, adminapi.ActivateRequest{RestoreCertificate: true, Targets: []string{target}}); err != nil {
			return fmt.Errorf("activate %s: %w", target, err)
		}
		delete(o.inactiveTargets, target)
	}
	return nil
}

func call[Request, Response any](client *adminapi.Client, endpoint adminapi.Endpoint[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	return endpoint.Call(ctx, client, request)
}

func (o *Operator) isApproved(guard adminapi.Endpoint[adminapi.TargetRequest, adminapi.SafetyResult], targets ...string) bool {
	safety, err := call(o.NewClient(), guard, adminapi.TargetRequest{Targets: targets})
	o.Logf("operator: %s %v: %+v, error %v", guard.Path, targets, safety, err)
	return err == nil && safety.Safe
}

func (o *Operator) listNames(indexes ...int) (names []string) {
	for _, index := range indexes {
		names = append(names, o.Nodes[index].Name)
	}
	return names
}

func (o *Operator) markInactive(targets ...string) {
	if o.inactiveTargets == nil {
		o.inactiveTargets = make(map[string]bool)
	}
	for _, target := range targets {
		o.inactiveTargets[target] = true
	}
}

func (o *Operator) stopIfApproved(indexes ...int) bool {
	if !o.isApproved(adminapi.CheckStop, o.listNames(indexes...)...) {
		return false
	}
	for _, index := range indexes {
		o.Machines.StopNode(index)
		if !slices.Contains(o.stoppedNodes, index) {
			o.stoppedNodes = append(o.stoppedNodes, index)
		}
	}
	return true
}

func (o *Operator) stopNode(index int) { o.stopIfApproved(index) }

func (o *Operator) stopSite(index int) {
	var members []int
	for other := range o.Nodes {
		if o.Nodes[other].Site == o.Nodes[index].Site {
			members = append(members, other)
		}
	}
	o.stopIfApproved(members...)
}

// startNode starts the node at index if it is stopped, and otherwise the node that was stopped first.
func (o *Operator) startNode(index int) {
	if len(o.stoppedNodes) > 0 {
		position := max(slices.Index(o.stoppedNodes, index), 0)
		o.Machines.StartNode(o.stoppedNodes[position])
		o.stoppedNodes = slices.Delete(o.stoppedNodes, position, position+1)
	}
}

func (o *Operator) replaceIndexDrive(index int) {
	if o.stopIfApproved(index) {
		o.Logf("operator: empty the index directory of %s", o.Nodes[index].Name)
		o.Machines.EmptyIndexDirectory(index)
		o.startNode(index)
	}
}

func (o *Operator) replaceMachine(index int) {
	if o.stopIfApproved(index) {
		o.emptyMachine(index)
		o.startNode(index)
	}
}

func (o *Operator) emptyMachine(index int) {
	o.Logf("operator: empty every drive of %s", o.Nodes[index].Name)
	o.Machines.EmptyIndexDirectory(index)
	for driveIndex := range o.Nodes[index].Drives {
		o.Machines.EmptyDrive(index, driveIndex)
	}
}

func (o *Operator) formatDrive(index, driveIndex int) string {
	return o.Nodes[index].Name + ":" + o.Nodes[index].Drives[driveIndex]
}

func (o *Operator) emptyDrivesIfApproved(guard adminapi.Endpoint[adminapi.TargetRequest, adminapi.SafetyResult], index int) {
	for driveIndex := range o.Nodes[index].Drives {
		if target := o.formatDrive(index, driveIndex); o.isApproved(guard, target) {
			o.Logf("operator: empty %s", target)
			o.Machines.EmptyDrive(index, driveIndex)
		}
	}
}

func (o *Operator) replaceDataDrive(index int) { o.emptyDrivesIfApproved(adminapi.CheckStop, index) }

func (o *Operator) retireDrive(index int) { o.emptyDrivesIfApproved(adminapi.CheckRemove, index) }

func (o *Operator) drainDrive(index int) {
	if len(o.Nodes[index].Drives) == 0 {
		return
	}
	target := o.formatDrive(index, o.Random.IntN(len(o.Nodes[index].Drives)))
	o.markInactive(target)
	response, err := call(o.NewClient(), adminapi.Drain, adminapi.DrainRequest{Targets: []string{target}})
	o.Logf("operator: drain %s: %+v, error %v", target, response, err)
	o.retireDrive(index)
}

func (o *Operator) removeStoppedNodes(int) {
	if len(o.stoppedNodes) == 0 {
		return
	}
	names := o.listNames(o.stoppedNodes...)
	o.markInactive(names...)
	_, err := call(o.NewClient(), adminapi.Remove, adminapi.RemoveRequest{Targets: names})
	o.Logf("operator: remove %v: error %v", names, err)
	if err == nil {
		for _, index := range o.stoppedNodes {
			o.emptyMachine(index)
		}
	}
}
