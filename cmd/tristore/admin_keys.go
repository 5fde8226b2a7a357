package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

const scopeSyntax = "ACCESS:BUCKET[/PREFIX], where ACCESS is any of r (read), w (write and delete), p (put only), " +
	"v (delete versions), l (lock) and b (bypass governance retention), and BUCKET may be *"

// scopeRights has the letter of each right of a scope.
const scopeRights = "rwpvlb"

// listScopeRights returns the fields of scope in the order of scopeRights.
func listScopeRights(scope *adminapi.Scope) []*bool {
	return []*bool{&scope.Read, &scope.Write, &scope.Put, &scope.DeleteVersions, &scope.Lock, &scope.BypassGovernance}
}

func newKeysCommand(flags *adminFlags) *cobra.Command {
	list := adminAction[adminapi.KeyList]{
		fetch: fetchEndpoint(adminapi.ListKeys),
		print: func(output io.Writer, list adminapi.KeyList) {
			rows := newTable(output, "ACCESS KEY", "OWNER", "CREATED", "RIGHTS")
			for _, key := range list.Keys {
				rows.addRow(key.ID, key.Owner, key.Created.Format(time.RFC3339), describeRights(key))
			}
			rows.flush()
		},
	}.attach(flags, &cobra.Command{Use: "list", Short: "List the access keys and roles"})
	rotate := adminAction[adminapi.AccessKey]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.AccessKey, error) {
			return adminapi.RotateKey.Call(ctx, client, adminapi.KeyRequest{ID: arguments[0]})
		},
		print: printKey,
	}.attach(flags, &cobra.Command{
		Use: "rotate ACCESS_KEY", Short: "Create a key with the same rights; revoke the old one once its users have switched", Args: cobra.ExactArgs(1),
	})
	return newCommandGroup("keys", "Manage access keys", list, newCreateKeyCommand(flags), rotate, newRevokeKeyCommand(flags), newScopeKeyCommand(flags),
		newRevokeSessionsCommand(flags))
}

func newRevokeKeyCommand(flags *adminFlags) *cobra.Command {
	var createdSince time.Time
	command := adminAction[adminapi.Revocation]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.Revocation, error) {
			return adminapi.RevokeKey.Call(ctx, client, adminapi.KeyRequest{ID: arguments[0], CreatedSince: createdSince})
		},
		print: printRevocation,
	}.attach(flags, &cobra.Command{Use: "revoke ACCESS_KEY", Short: "Revoke a key or a role permanently, with its sessions", Args: cobra.ExactArgs(1)})
	command.Flags().TimeVar(&createdSince, "created-since", time.Time{}, []string{time.RFC3339},
		"also revoke every key, role and destination that anyone created since this `time`, such as 2027-01-08T09:30:00Z; needs the admin certificate")
	return command
}

func printRevocation(output io.Writer, revocation adminapi.Revocation) {
	printKey(output, revocation.AccessKey)
	newChangePrinter("also revoked")(output, adminapi.Change{Changed: revocation.FurtherKeys})
	newChangePrinter("removed destination")(output, adminapi.Change{Changed: revocation.Destinations})
	if len(revocation.Destinations) > 0 {
		fmt.Fprintln(output, "Replication and notifications to those destinations have stopped. Add your own again with 'tristore admin destinations add'.")
	}
}

func registerBypassFlag(command *cobra.Command, bypassesGovernance *bool) {
	command.Flags().BoolVar(bypassesGovernance, "bypass-governance", false, "let a key without scopes bypass governance retention; needs the admin certificate")
}

func newCreateKeyCommand(flags *adminFlags) *cobra.Command {
	var isAdmin, isAdminOnly, isReadOnlyAdmin, bypassesGovernance bool
	var scopeTexts []string
	var document policyFlag
	command := adminAction[adminapi.AccessKey]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.AccessKey, error) {
			scopes, err := parseScopes(scopeTexts)
			if err != nil {
				return adminapi.AccessKey{}, err
			}
			return adminapi.CreateKey.Call(ctx, client, adminapi.AccessKey{
				Owner: arguments[0], Admin: isAdmin, ReadOnlyAdmin: isReadOnlyAdmin, Scopes: scopes, Unrestricted: len(scopes) == 0 && document == "" && !isReadOnlyAdmin,
				AdminOnly: isAdminOnly, BypassGovernance: bypassesGovernance, Policy: string(document),
			})
		},
		print: printKey,
	}.attach(flags, &cobra.Command{
		Use: "create OWNER", Short: "Create a key for the buckets of an owner; OWNER is root for the buckets of s3-key.json", Args: cobra.ExactArgs(1),
		Example: "  tristore admin keys create root --scope rw:photos/2027/ --scope r:photos",
	})
	command.Flags().BoolVar(&isAdmin, "admin", false, "also allow the admin API")
	command.Flags().BoolVar(&isAdminOnly, "admin-only", false, "allow the admin API, and no S3 request")
	command.Flags().BoolVar(&isReadOnlyAdmin, "read-only-admin", false, "allow only the dashboard and the admin commands that change nothing")
	command.Flags().StringArrayVar(&scopeTexts, "scope", nil, "restrict the key to "+scopeSyntax+"; repeatable")
	command.Flags().Var(&document, "policy", "restrict the key to the policy in this JSON file")
	registerBypassFlag(command, &bypassesGovernance)
	return command
}

func newScopeKeyCommand(flags *adminFlags) *cobra.Command {
	var isUnrestricted, bypassesGovernance bool
	var document policyFlag
	command := adminAction[adminapi.AccessKey]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.AccessKey, error) {
			scopes, err := parseScopes(arguments[1:])
			if err == nil && document == "" && isUnrestricted == (len(scopes) > 0) {
				err = fmt.Errorf("expected either --unrestricted, --policy or scopes of the form %s", scopeSyntax)
			}
			if err != nil {
				return adminapi.AccessKey{}, err
			}
			return adminapi.ScopeKey.Call(ctx, client, adminapi.ScopeRequest{
				ID: arguments[0], Scopes: scopes, Policy: string(document), Unrestricted: isUnrestricted, BypassGovernance: bypassesGovernance,
			})
		},
		print: printKey,
	}.attach(flags, &cobra.Command{
		Use: "scope ACCESS_KEY [SCOPE...]", Short: "Replace the scopes or the policy of a key", Args: cobra.MinimumNArgs(1),
		Long: "Replace the scopes or the policy of a key.\n\nA SCOPE is " + scopeSyntax + ".",
	})
	command.Flags().BoolVar(&isUnrestricted, "unrestricted", false, "remove all scopes and the policy")
	command.Flags().Var(&document, "policy", "restrict the key to the policy in this JSON file instead")
	registerBypassFlag(command, &bypassesGovernance)
	return command
}

func parseScopes(texts []string) ([]adminapi.Scope, error) {
	var scopes []adminapi.Scope
	for _, text := range texts {
		access, resource, _ := strings.Cut(text, ":")
		bucket, prefix, _ := strings.Cut(resource, "/")
		access = strings.ToLower(access)
		if bucket == "" || access == "" || strings.Trim(access, scopeRights) != "" {
			return nil, fmt.Errorf("scope %q: expected %s", text, scopeSyntax)
		}
		scope := adminapi.Scope{Bucket: bucket, Prefix: prefix}
		for index, right := range listScopeRights(&scope) {
			*right = strings.Contains(access, scopeRights[index:index+1])
		}
		scopes = append(scopes, scope)
	}
	return scopes, nil
}

func describeRights(key adminapi.AccessKey) string {
	var bypassText string
	if key.BypassGovernance {
		bypassText = "; bypasses governance retention"
	}
	switch {
	case key.Revoked:
		return "revoked"
	case key.AdminOnly:
		return "administrator without S3 access"
	case key.Admin:
		return "administrator" + bypassText
	case key.ReadOnlyAdmin:
		return "read-only administrator"
	case key.Trust != nil:
		return "role for " + describeTrust(key.Trust)
	case key.Policy != "":
		return "a policy, which --json shows" + bypassText
	case len(key.Scopes) == 0:
		return "all of the owner's buckets" + bypassText
	}
	var texts []string
	for _, scope := range key.Scopes {
		var access string
		for index, right := range listScopeRights(&scope) {
			if *right {
				access += scopeRights[index : index+1]
			}
		}
		texts = append(texts, access+":"+scope.Bucket+"/"+scope.Prefix)
	}
	return strings.Join(texts, " ")
}

func printKey(output io.Writer, key adminapi.AccessKey) {
	fields := newTable(output)
	fields.addRow("Access key", key.ID)
	if key.Secret != "" {
		fields.addRow("Secret key", key.Secret)
	}
	fields.addRow("Owner", key.Owner)
	fields.addRow("Rights", describeRights(key))
	fields.flush()
}
