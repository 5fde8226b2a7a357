package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
)

const scopeSyntax = "ACCESS:BUCKET[/PREFIX], where ACCESS is r (read), w (write and delete), p (put only), rw or rp, and BUCKET may be *"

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
	}.attach(flags, &cobra.Command{Use: "list", Short: "List the access keys"})
	rotate := newKeyAction(adminapi.RotateKey).attach(flags, &cobra.Command{
		Use: "rotate ACCESS_KEY", Short: "Create a key with the same rights; revoke the old one once its users have switched", Args: cobra.ExactArgs(1),
	})
	revoke := newKeyAction(adminapi.RevokeKey).attach(flags, &cobra.Command{Use: "revoke ACCESS_KEY", Short: "Revoke a key permanently", Args: cobra.ExactArgs(1)})
	return newCommandGroup("keys", "Manage access keys", list, newCreateKeyCommand(flags), rotate, revoke, newScopeKeyCommand(flags))
}

func newKeyAction(endpoint adminapi.Endpoint[adminapi.KeyRequest, adminapi.AccessKey]) adminAction[adminapi.AccessKey] {
	return adminAction[adminapi.AccessKey]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.AccessKey, error) {
			return endpoint.Call(ctx, client, adminapi.KeyRequest{ID: arguments[0]})
		},
		print: printKey,
	}
}

func newCreateKeyCommand(flags *adminFlags) *cobra.Command {
	var isAdmin, isReadOnlyAdmin bool
	var scopeTexts []string
	command := adminAction[adminapi.AccessKey]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.AccessKey, error) {
			scopes, err := parseScopes(scopeTexts)
			if err != nil {
				return adminapi.AccessKey{}, err
			}
			return adminapi.CreateKey.Call(ctx, client, adminapi.AccessKey{
				Owner: arguments[0], Admin: isAdmin, ReadOnlyAdmin: isReadOnlyAdmin, Scopes: scopes, Unrestricted: len(scopes) == 0 && !isReadOnlyAdmin,
			})
		},
		print: printKey,
	}.attach(flags, &cobra.Command{
		Use: "create OWNER", Short: "Create a key for the buckets of an owner; the root key's owner is root", Args: cobra.ExactArgs(1),
		Example: "  tristore admin keys create root --scope rw:photos/2027/ --scope r:photos",
	})
	command.Flags().BoolVar(&isAdmin, "admin", false, "also allow the admin API")
	command.Flags().BoolVar(&isReadOnlyAdmin, "read-only-admin", false, "allow only the dashboard and the admin commands that change nothing")
	command.Flags().StringArrayVar(&scopeTexts, "scope", nil, "restrict the key to "+scopeSyntax+"; repeatable")
	return command
}

func newScopeKeyCommand(flags *adminFlags) *cobra.Command {
	var isUnrestricted bool
	command := adminAction[adminapi.AccessKey]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.AccessKey, error) {
			scopes, err := parseScopes(arguments[1:])
			if err == nil && isUnrestricted == (len(scopes) > 0) {
				err = fmt.Errorf("expected either --unrestricted or scopes of the form %s", scopeSyntax)
			}
			if err != nil {
				return adminapi.AccessKey{}, err
			}
			return adminapi.ScopeKey.Call(ctx, client, adminapi.ScopeRequest{ID: arguments[0], Scopes: scopes, Unrestricted: isUnrestricted})
		},
		print: printKey,
	}.attach(flags, &cobra.Command{
		Use: "scope ACCESS_KEY [SCOPE...]", Short: "Replace the scopes of a key", Args: cobra.MinimumNArgs(1),
		Long: "Replace the scopes of a key.\n\nA SCOPE is " + scopeSyntax + ".",
	})
	command.Flags().BoolVar(&isUnrestricted, "unrestricted", false, "remove all scopes")
	return command
}

func parseScopes(texts []string) ([]adminapi.Scope, error) {
	var scopes []adminapi.Scope
	for _, text := range texts {
		access, resource, _ := strings.Cut(text, ":")
		bucket, prefix, _ := strings.Cut(resource, "/")
		access = strings.ToLower(access)
		if bucket == "" || !slices.Contains([]string{"r", "w", "p", "rw", "rp"}, access) {
			return nil, fmt.Errorf("scope %q: expected %s", text, scopeSyntax)
		}
		scopes = append(scopes, adminapi.Scope{
			Bucket: bucket, Prefix: prefix,
			Read: strings.Contains(access, "r"), Write: strings.Contains(access, "w"), Put: strings.Contains(access, "p"),
		})
	}
	return scopes, nil
}

func describeRights(key adminapi.AccessKey) string {
	switch {
	case key.Revoked:
		return "revoked"
	case key.Admin:
		return "administrator"
	case key.ReadOnlyAdmin:
		return "read-only administrator"
	case len(key.Scopes) == 0:
		return "all of the owner's buckets"
	}
	var texts []string
	for _, scope := range key.Scopes {
		var access string
		if scope.Read {
			access = "r"
		}
		if scope.Write {
			access += "w"
		} else if scope.Put {
			access += "p"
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
