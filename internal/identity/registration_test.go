package identity

import (
	"slices"
	"testing"

	"github.com/tristore/tristore/internal/identity/identitypb"
)

func TestRegistrationNeedsAQuorumAndKeepsTheLongestMountPoint(t *testing.T) {
	type registrations = []*identitypb.Registration
	outdated := registrations{{ClusterId: 1}}
	current := &identitypb.Registration{ClusterId: 1, IndexMountPoint: "/index"}
	foreign := registrations{{ClusterId: 2, IndexMountPoint: "/index/foreign"}}
	for name, test := range map[string]struct {
		received registrations
		expected *identitypb.Registration
	}{
		"quorum":       {append(slices.Repeat(outdated, 4), current, foreign[0], nil), current},
		"too few":      {append(slices.Repeat(outdated, 4), foreign[0], nil), nil},
		"two clusters": {slices.Repeat(slices.Concat(outdated, foreign), 5), nil},
	} {
		responses := map[uint32]*identitypb.SurveyResponse{}
		for index, registration := range test.received {
			responses[uint32(index)] = &identitypb.SurveyResponse{Registration: registration}
		}
		if actual := chooseRegistration(responses, 5); !actual.EqualVT(test.expected) {
			t.Errorf("%s: the registration is %v, expected %v", name, actual, test.expected)
		}
	}
}
