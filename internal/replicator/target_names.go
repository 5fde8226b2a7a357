package replicator

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// minioDirectorySuffix is the name under which MinIO stores the last slash of a key.
const minioDirectorySuffix = "__XLDIR__"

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

// checkName returns an error for which isNameRefused holds if the copies of a key need its alias. isNew means that the target lists none.
func (w *worker) checkName(ctx context.Context, work *keyWork, isNew bool) error {
	key := work.key
	if !w.writesExplicitOrigins() {
		return nil
	}
	if isReservedName(key) || w.traits.hidesNestedKeys && strings.Contains(key, minioDirectorySuffix) {
		return errUnusableName
	}
	if isNew && isIrregularKey(key) {
		if err := w.target.probeName(ctx, key); err != nil {
			return err
		}
	}
	if !w.traits.hidesNestedKeys && (isNew || !work.isOmittedByScan) {
		return nil
	}
	isNested, err := w.hasObjectAbove(ctx, key, work.submitTime)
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

// probeMinIO recognizes MinIO by its error for a prefix with an empty segment, because a proxy can replace the header Server.
func (b *RemoteBucket) probeMinIO(ctx context.Context) (isMinIO bool, _ error) {
	_, err := b.listVersions(reservedPrefix+"/", "", 1).peekKey(ctx)
	response := getRemoteError(err)
	if response.status/100 == 4 && response.status != http.StatusTooManyRequests && response.status != http.StatusRequestTimeout {
		err = nil
	}
	return strings.HasPrefix(response.code, "XMinioInvalid"), err
}

// hasObjectAbove reports whether an object would hide key: one whose name is a directory of key, and that the target has or is about to get.
// A directory that the target has listed since the source had key stays one, because hasKeysBelow then gives an object of that name an alias.
func (w *worker) hasObjectAbove(ctx context.Context, key string, presentTime time.Time) (bool, error) {
	for index := range len(key) {
		name := key[:index]
		if key[index] != '/' || name == "" {
			continue
		}
		isDirectory, err := w.target.isDirectory(ctx, name, presentTime)
		if err != nil {
			return false, err
		}
		if isDirectory {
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

// isDirectory reports whether a listing that began at since or later has had keys below name. Concurrent calls share their listings.
func (b *RemoteBucket) isDirectory(ctx context.Context, name string, since time.Time) (bool, error) {
	for b.directoryTimes.get(name).Before(since) {
		hasKeys, err, _ := b.directoryListings.Do(name, func() (any, error) {
			startTime := time.Now()
			firstKey, err := b.listVersions(name+"/", name+"/", 1).peekKey(ctx) // The object name+"/" is listed even if it is no directory.
			if firstKey != "" {
				b.directoryTimes.set(name, startTime)
			}
			return firstKey != "", err
		})
		if err != nil || !hasKeys.(bool) {
			return false, err
		}
	}
	return true, nil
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
