package replicator

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

var errUnusableName = errors.New("the target cannot store or list this key under its own name")

// nameRefusalCodes are the errors of a target that cannot store a name.
var nameRefusalCodes = []string{
	"KeyTooLongError", "InvalidObjectName", "InvalidURI", "XMinioInvalidObjectName", "XMinioInvalidResourceName", "XMinioParentIsObject", "XMinioObjectExistsAsDirectory",
}

func isNameRefused(err error) bool {
	return errors.Is(err, errUnusableName) || slices.Contains(nameRefusalCodes, getRemoteError(err).code)
}

// isIrregularKey reports whether a target that treats keys as paths may refuse key or take it for another.
func isIrregularKey(key string) bool {
	for segment := range strings.SplitSeq(key, "/") {
		if segment == "" || segment == "." || segment == ".." {
			return true
		}
	}
	return strings.Contains(key, `\`) || isReservedName(key)
}

// checkName returns an error for which isNameRefused holds if the copies of key need its alias. isNew means that the target lists no copy of key.
func (w *worker) checkName(ctx context.Context, key string, isNew bool) error {
	if !w.writesExplicitOrigins() {
		return nil
	}
	if isReservedName(key) {
		return errUnusableName
	}
	if isNew && isIrregularKey(key) {
		if err := w.target.probeName(ctx, key); err != nil {
			return err
		}
	}
	if !w.traits.hidesNestedKeys {
		return nil
	}
	isNested, err := w.hasObjectAbove(ctx, key)
	if err == nil && !isNested && isNew {
		isNested, err = w.hasKeysBelow(ctx, key)
	}
	if err == nil && isNested {
		return errUnusableName
	}
	return err
}

// probeName starts and aborts an upload, whose response has the key as the endpoint understood it. That changes no object.
func (b *RemoteBucket) probeName(ctx context.Context, key string) error {
	started, err := callRemote(ctx, b.client.CreateMultipartUpload, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &key}, withValidXML)
	if err == nil {
		b.abortUpload(ctx, key, started.UploadId)
		if aws.ToString(started.Key) != key {
			return errUnusableName
		}
	}
	// A proxy that cleans the path redirects the request, or breaks its signature.
	if response := getRemoteError(err); response.status/100 == 3 || response.status == http.StatusBadRequest || response.code == "SignatureDoesNotMatch" {
		return errUnusableName
	}
	return err
}

// hasObjectAbove reports whether an object would hide key: one whose name is a directory of key, and that the target has or is about to get.
// A directory that has listed keys at the target stays one, because hasKeysBelow gives an object of that name an alias.
func (w *worker) hasObjectAbove(ctx context.Context, key string) (bool, error) {
	for index := range len(key) {
		name := key[:index]
		if key[index] != '/' || name == "" || w.target.directories.get(name) {
			continue
		}
		firstKey, err := w.target.listVersions(name+"/", "", 1).peekKey(ctx)
		if err != nil {
			return false, err
		}
		if firstKey != "" {
			w.target.directories.set(name, true)
			continue
		}
		for _, peekKey := range []func(context.Context) (string, error){w.listSource(name, "", 1).peekKey, w.target.listVersions(name, "", 1).peekKey} {
			if firstKey, err := peekKey(ctx); err != nil || firstKey == name {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// hasKeysBelow reports whether key would hide keys that the target has or is about to get.
func (w *worker) hasKeysBelow(ctx context.Context, key string) (bool, error) {
	if len(key) >= maxNameLength {
		return false, nil
	}
	firstKey, err := w.listSource(key+"/", "", 1).peekKey(ctx)
	if err == nil && firstKey == "" {
		firstKey, err = w.target.listVersions(key+"/", "", 1).peekKey(ctx)
	}
	return firstKey != "", err
}
