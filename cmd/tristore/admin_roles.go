package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/textfile"
)

// policyFlag is the content of the file that a flag names. It is empty only if the flag is absent, which can mean no restriction.
type policyFlag string

func (f *policyFlag) String() string { return "" }

func (f *policyFlag) Type() string { return "file" }

func (f *policyFlag) Set(path string) error {
	if *f != "" {
		return errors.New("expected one policy")
	}
	document, err := textfile.Read(path)
	if err == nil && len(document) == 0 {
		err = errors.New("the file is empty")
	}
	*f = policyFlag(document)
	return err
}

func newRolesCommand(flags *adminFlags) *cobra.Command {
	var document policyFlag
	var trust adminapi.Trust
	put := adminAction[adminapi.AccessKey]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.AccessKey, error) {
			return adminapi.PutRole.Call(ctx, client, adminapi.RoleRequest{Owner: arguments[0], Name: arguments[1], Policy: string(document), Trust: trust})
		},
		print: func(output io.Writer, role adminapi.AccessKey) {
			fields := newTable(output)
			fields.addRow("Role", role.ID)
			fields.addRow("Rights", describeRights(role))
			fields.flush()
		},
	}.attach(flags, &cobra.Command{
		Use: "put OWNER NAME", Short: "Create or replace a role; 'keys list' shows it, and 'keys revoke' takes its ARN", Args: cobra.ExactArgs(2),
		Example: "  tristore admin roles put root phone --policy phone.json --oidc-issuer https://login.example.com --oidc-audience photos",
	})
	put.Flags().Var(&document, "policy", "the rights of the role's sessions, as a JSON file")
	put.Flags().StringArrayVar(&trust.AccessKeys, "trust-key", nil, "let this access `key` call AssumeRole; repeatable")
	put.Flags().StringVar(&trust.OIDCIssuer, "oidc-issuer", "", "accept the ID tokens of the OpenID Connect provider at this `URL`")
	put.Flags().StringVar(&trust.OIDCAudience, "oidc-audience", "", "the `audience` that those tokens must name")
	put.MarkFlagsOneRequired("policy")
	return newCommandGroup("roles", "Manage the roles of temporary credentials", put)
}

func describeTrust(trust *adminapi.Trust) string {
	names := slices.Clone(trust.AccessKeys)
	if trust.OIDCIssuer != "" {
		names = append(names, "audience "+trust.OIDCAudience+" of "+trust.OIDCIssuer)
	}
	return strings.Join(names, ", ")
}

func newRevokeSessionsCommand(flags *adminFlags) *cobra.Command {
	return adminAction[adminapi.AccessKey]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.AccessKey, error) {
			request := adminapi.SessionRequest{ID: arguments[0]}
			if len(arguments) > 1 {
				request.Subject = &arguments[1]
			}
			return adminapi.RevokeSessions.Call(ctx, client, request)
		},
		print: func(output io.Writer, issuer adminapi.AccessKey) {
			fmt.Fprintf(output, "Revoked the selected sessions of %s, which can still issue new ones.\n", escapeText(issuer.ID))
		},
	}.attach(flags, &cobra.Command{
		Use: "revoke-sessions ACCESS_KEY|ROLE_ARN [SUBJECT]", Short: "End the present temporary credentials of a key or a role, or those of one subject", Args: cobra.RangeArgs(1, 2),
	})
}
