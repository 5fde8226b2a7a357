package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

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
