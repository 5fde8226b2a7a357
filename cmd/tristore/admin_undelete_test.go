package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/tristore/tristore/internal/recovery"
)

// incompleteUndeleter reports one gap, one object with objectError, and err.
type incompleteUndeleter struct {
	objectError string
	err         error
}

func (u incompleteUndeleter) Undelete(_ context.Context, _ recovery.UndeleteRequest, visit func(recovery.UndeletedObject)) ([]string, error) {
	visit(recovery.UndeletedObject{Key: "photo", Error: u.objectError})
	return []string{"from a to b"}, u.err
}

func TestUndeleteReportsAGapBesideAFailure(t *testing.T) {
	for client, expectsWarning := range map[incompleteUndeleter]bool{{}: true, {objectError: "unreadable"}: false, {err: io.ErrUnexpectedEOF}: false} {
		command := &cobra.Command{}
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		err := undeleteObjects(command, &adminFlags{}, client, recovery.UndeleteRequest{})
		if _, isWarning := errors.AsType[resultError](err); isWarning != expectsWarning || !strings.Contains(fmt.Sprint(err), "from a to b") {
			t.Errorf("%+v gave the error %v, expected the gap, and isWarning %t", client, err, expectsWarning)
		}
	}
}

// fixedUndeleter reports one outcome.
type fixedUndeleter recovery.UndeletedObject

func (u fixedUndeleter) Undelete(_ context.Context, _ recovery.UndeleteRequest, visit func(recovery.UndeletedObject)) ([]string, error) {
	visit(recovery.UndeletedObject(u))
	return nil, nil
}

func TestUndeleteNamesTheKeysThatWereWrittenAfterItsTime(t *testing.T) {
	writeTime := time.Date(2027, 1, 8, 13, 0, 0, 0, time.UTC)
	for client, expectsWarning := range map[fixedUndeleter]bool{{WrittenAt: writeTime}: false, {OmittedWriteAt: writeTime}: true} {
		var output strings.Builder
		command := &cobra.Command{}
		command.SetOut(&output)
		command.SetErr(io.Discard)
		err := undeleteObjects(command, &adminFlags{}, client, recovery.UndeleteRequest{})
		if _, isWarning := errors.AsType[resultError](err); isWarning != expectsWarning || !strings.Contains(output.String(), "2027-01-08T13:00:00Z") {
			t.Errorf("%+v gave the output %q and the error %v, expected the time of the write, and isWarning %t", client, output.String(), err, expectsWarning)
		}
	}
}
