package replicator

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

var (
	errOtherHistory = conflictError{errors.New("the destination has a write of this key that no restore has made or that the backup no longer has, so nothing was added")}
	// errRepeatedStep is retried, because a concurrent run withdraws such a version. An undelete does not.
	errRepeatedStep = conflictError{errors.New("the current version in the destination repeats an older restored one, so nothing was added")}
	errLacksOlder   = errors.New("the destination has later versions of this key and lacks older ones, which cannot be inserted below them")
	errAlteredCopy  = errors.New("the backup has altered the headers of a version, which was restored with those that are left")
)

// conflictError leaves a key to the destination's clients.
type conflictError struct{ error }

func isRestoreConflict(err error) bool {
	_, isConflict := errors.AsType[conflictError](err)
	return isConflict
}

// keyRestoration appends the history of one key to the destination.
type keyRestoration struct {
	*Restoration
	history *backupHistory
	// steps has the best copy of each version, oldest first, and then the delete marker if the key is deleted.
	steps []*remoteVersion
	// top is the destination's current version or delete marker, or nil. nextStep follows its step.
	top      *remoteVersion
	nextStep int
	// stepsByID has the destination's versions whose step is known.
	stepsByID map[string]int
	// hasOriginals means that the destination has source versions themselves.
	hasOriginals bool
	// versionErr is that of the first version that is missing or inexact.
	versionErr error
}

// run continues after a version that cannot be restored, so that the later ones are, and returns its error at the end.
func (k *keyRestoration) run(ctx context.Context) error {
	if err := k.planSteps(ctx); err != nil || len(k.steps) == 0 {
		return cmp.Or(err, k.versionErr)
	}
	key := k.history.key
	if k.Destination.traits.Load().bucketID == 0 && isIrregularKey(strings.TrimSuffix(key, "/")) {
		if err := retryRestoreStep(ctx, func() error { return k.Destination.probeName(ctx, key) }); err != nil {
			return err
		}
	}
	var presentCount int
	err := retryRestoreStep(ctx, func() error {
		present, err := k.listPresent(ctx)
		if presentCount = len(present); err != nil {
			return err
		}
		if err := k.matchPresent(present); err != nil {
			return err
		}
		return k.checkJournal(present)
	})
	if err != nil {
		return err
	}
	k.addCount(&k.report.PresentVersions, int64(presentCount))
	if presentCount < k.nextStep {
		k.versionErr = fmt.Errorf("%w; delete its versions there, and restore it again", errLacksOlder)
		if err := k.journal.addEntry(key, gapStep); err != nil {
			return err
		}
	}
	for index := k.nextStep; index < len(k.steps); index = max(index+1, k.nextStep) { // Another run may be ahead.
		if err := k.restoreStep(ctx, index); err != nil {
			return err
		}
	}
	return k.versionErr
}

func (k *keyRestoration) planSteps(ctx context.Context) error {
	h := k.history
	var foreignCount int64
	for _, version := range h.listVersions() {
		if version.isDeleteMarker {
			continue
		}
		readHeader := func() error { return k.Backup.readHeader(ctx, version) }
		if err := retryRestoreStep(ctx, readHeader); err != nil {
			if k.Backup.checkVersioning(ctx) != nil {
				return err
			}
			if err = readHeader(); err != nil {
				k.versionErr = cmp.Or(k.versionErr, fmt.Errorf("version %s of the backup: %w", version.versionID, err))
				continue
			}
		}
		if version.origin == nil {
			foreignCount++
		} else if version.key != h.key || !h.isCopy(version) {
			k.noteMovedCopy(version, h.isCopy(version))
		}
	}
	k.addCount(&k.report.ForeignVersions, foreignCount)
	if err := retryRestoreStep(ctx, func() error { return k.separateCopiesOfOtherKeys(ctx) }); err != nil {
		return err
	}
	h.indexCopies()
	k.reportAmbiguousCopies()
	k.steps = slices.Clone(h.sortBestCopies())
	for _, copied := range k.steps {
		k.checkHeaders(copied)
	}
	if h.isDeleted() && !k.SkipsDeleteMarkers {
		k.steps = append(k.steps, &remoteVersion{isDeleteMarker: true})
	}
	return nil
}

func (k *keyRestoration) checkHeaders(copied *remoteVersion) {
	if _, isExact := copied.decodeHeaders(); !isExact {
		k.versionErr = cmp.Or(k.versionErr, errAlteredCopy)
	}
}

// listPresent returns the destination's versions of the key, newest first. It reads the headers of those with an unknown step.
func (k *keyRestoration) listPresent(ctx context.Context) ([]*remoteVersion, error) {
	present, err := k.Destination.listVersions(k.history.key, "", keyPageSize).takeVersions(ctx, k.history.key)
	searchStart := 0
	for _, version := range slices.Backward(present) {
		if _, isKnown := k.stepsByID[version.versionID]; isKnown || version.isDeleteMarker {
			continue
		}
		if err := k.Destination.readHeader(ctx, version); err != nil {
			return nil, err
		}
		for offset := range k.steps {
			index := (searchStart + offset) % len(k.steps)
			if source := k.steps[index].origin; source != nil && (version.isOriginalOf(source) || version.isRestoredFrom(source)) {
				k.stepsByID[version.versionID], searchStart = index, index+1
				k.hasOriginals = k.hasOriginals || version.isOriginalOf(source)
				break
			}
		}
	}
	return present, err
}

// findNextStep fails unless present has only steps in their order. It ignores a duplicate that a concurrent run has yet to withdraw, unless
// that hides a later step.
func (k *keyRestoration) findNextStep(present []*remoteVersion) (nextStep int, err error) {
	for position, version := range slices.Backward(present) {
		index, isKnown := k.stepsByID[version.versionID]
		if version.isDeleteMarker {
			index, isKnown = nextStep, nextStep < len(k.steps) && k.steps[nextStep].isDeleteMarker
		}
		switch {
		case !isKnown || index < nextStep && k.Destination.traits.Load().bucketID == 0: // A client's copy keeps the user metadata.
			return 0, errOtherHistory
		case position == 0 && index < nextStep-1:
			err = errRepeatedStep
		}
		nextStep = max(nextStep, index+1)
	}
	return nextStep, err
}

// matchPresent sets top and nextStep. Only a restoration may have omitted steps.
func (k *keyRestoration) matchPresent(present []*remoteVersion) error {
	nextStep, err := k.findNextStep(present)
	if err != nil {
		return err
	}
	if nextStep > len(present) && k.hasOriginals {
		return conflictError{errLacksOlder}
	}
	if k.top, k.nextStep = nil, nextStep; len(present) > 0 {
		k.top = present[0]
	}
	return nil
}

// restoreStep tries each copy of a version. It skips the version only if the fault is its own: the newest one can be read, and it still cannot.
func (k *keyRestoration) restoreStep(ctx context.Context, index int) error {
	candidates := []*remoteVersion{k.steps[index]}
	if !candidates[0].isDeleteMarker {
		candidates = k.history.copies[candidates[0].origin.versionIdentity]
	}
	var err error
	write := &stepWrite{keyRestoration: k, index: index}
	for _, write.copied = range candidates {
		if err = retryRestoreStep(ctx, func() error { return write.attempt(ctx) }); !isFaultOfCopy(err) {
			break
		}
	}
	if isFaultOfCopy(err) && k.isNewestReadable(ctx, index) {
		if err = write.attempt(ctx); isFaultOfCopy(err) {
			k.versionErr = cmp.Or(k.versionErr, fmt.Errorf("skipped version %s of the backup: %w", write.copied.versionID, err))
			return k.journal.addEntry(k.history.key, gapStep)
		}
	}
	if err == nil {
		err = k.journal.addEntry(k.history.key, k.formatStep(index))
	}
	switch {
	case getRemoteError(err).code == "InvalidObjectState":
		return fmt.Errorf("version %s is in an archive class; make it readable with the backup's RestoreObject first: %w", write.copied.versionID, err)
	case err != nil:
		return err
	case write.copied.isDeleteMarker:
		k.addCount(&k.report.DeleteMarkers, 1)
		return nil
	}
	k.checkHeaders(write.copied)
	k.addCount(&k.report.Versions, 1)
	k.addCount(&k.report.Bytes, write.copied.size)
	return nil
}

func isFaultOfCopy(err error) bool {
	code := getRemoteError(err).code
	return errors.Is(err, errUnreadableCopy) && code != "InvalidObjectState" || errors.Is(err, errWrongETag) || code == "BadDigest" || slices.Contains(rejectionCodes, code)
}

// isNewestReadable is false if the step with index is the newest version.
func (k *keyRestoration) isNewestReadable(ctx context.Context, index int) bool {
	newest := k.history.getNewestCopy()
	return newest != k.steps[index] && k.Backup.readContent(ctx, newest, 0, func(io.Reader, int64) error { return nil }) == nil
}

// stepWrite is the attempts at one step.
type stepWrite struct {
	*keyRestoration
	index  int
	copied *remoteVersion
	// isSent means that an attempt may have taken effect. created is its result, if that is known.
	isSent  bool
	created *remoteVersion
}

// attempt writes on the condition that top is current. That condition also holds after a client's deletion or its upload of
// the same bytes, so attempt then checks the position of the new version.
func (w *stepWrite) attempt(ctx context.Context) (err error) {
	if w.isSent {
		if err := w.resolve(ctx); err != nil || w.nextStep > w.index {
			return err
		}
	}
	key, topETag := w.history.key, ""
	if w.top != nil {
		topETag = w.top.etag
	}
	var created *remoteVersion
	if w.isSent = true; w.copied.isDeleteMarker {
		created, err = w.Destination.putDeleteMarker(ctx, key, topETag)
	} else {
		var u *upload
		if u, err = w.buildUpload(ctx); err == nil {
			u.ifAbsent, u.ifMatch = w.top == nil, topETag
			created, err = w.Destination.putVersion(ctx, u)
		}
	}
	if err != nil {
		return err
	}
	w.created, created.versionID = created, cmp.Or(created.versionID, "null")
	if !created.isDeleteMarker {
		w.stepsByID[created.versionID] = w.index
	}
	var newest []*remoteVersion
	for listing := w.Destination.listVersions(key, "", 2); len(newest) < 2; {
		version, exists, err := listing.peekAt(ctx, len(newest))
		if err != nil {
			return err
		}
		if !exists || version.key != key {
			break
		}
		newest = append(newest, version)
	}
	// MinIO does not list a key below the name of an object.
	if len(newest) == 0 && w.Destination.traits.Load().hidesNestedKeys || len(newest) > 0 && newest[0].versionID == created.versionID && w.followsTop(newest) {
		w.top, w.nextStep = created, w.index+1
		return nil
	}
	if err := w.resolve(ctx); err != nil || w.nextStep > w.index {
		return err
	}
	return errOtherHistory
}

// followsTop reports whether the first of newest is directly above top.
func (w *stepWrite) followsTop(newest []*remoteVersion) bool {
	if len(newest) == 1 {
		return w.top == nil
	}
	return w.top != nil && newest[1].versionID == w.top.versionID
}

// isMisplaced reports whether the step's version may not stay above the versions below. A version that stays in its order is
// never withdrawn, so a concurrent run can build on it.
func (w *stepWrite) isMisplaced(below []*remoteVersion) bool {
	nextStep, err := w.findNextStep(below)
	return errors.Is(err, errOtherHistory) || nextStep < w.nextStep || nextStep > w.index
}

// resolve finds out what an attempt has written, and deletes that version again if it supersedes a write that came between.
func (w *stepWrite) resolve(ctx context.Context) error {
	present, err := w.listPresent(ctx)
	if err != nil {
		return err
	}
	position := slices.IndexFunc(present, func(version *remoteVersion) bool {
		if w.created != nil {
			return version.versionID == w.created.versionID
		}
		index, isKnown := w.stepsByID[version.versionID]
		return isKnown && index == w.index
	})
	if position >= 0 && w.isMisplaced(present[position+1:]) && !isNullVersionID(present[position].versionID) {
		if err := w.Destination.deleteVersion(ctx, present[position]); err != nil {
			return fmt.Errorf("version %s supersedes a client's write, and must be deleted: %w", present[position].versionID, err)
		}
		present = slices.Delete(present, position, position+1)
	}
	formerStep := w.nextStep
	if err := w.matchPresent(present); err != nil || w.nextStep < formerStep { // A client has deleted a restored version.
		return cmp.Or[error](err, errOtherHistory)
	}
	return nil
}

func (w *stepWrite) buildUpload(ctx context.Context) (_ *upload, err error) {
	copied := w.copied
	header, _ := copied.decodeHeaders()
	u := &upload{key: w.history.key, etag: copied.origin.etag, header: header}
	restoredFrom{copied.origin, w.index == len(w.steps)-1}.addHeader(header, u.key, w.Destination.traits.Load())
	u.sendContent = func(ctx context.Context, partNumber int, send sendFunc) error {
		if partNumber > 0 {
			return w.sendPart(ctx, copied, partNumber, send)
		}
		digest, _ := parseETag(u.etag)
		return w.Backup.readContent(ctx, copied, 0, func(body io.Reader, size int64) error { return send(body, size, digest) })
	}
	if u.tags, err = w.Backup.readTags(ctx, copied); err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreadableCopy, err)
	}
	return u, nil
}

// sendPart passes a part through a temporary file, because its MD5 precedes it in the request.
func (r *Restoration) sendPart(ctx context.Context, version *remoteVersion, partNumber int, send sendFunc) error {
	file, err := os.CreateTemp("", "tristore-restore-")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	hash := md5.New()
	size, err := r.Backup.copyPart(ctx, version, partNumber, io.MultiWriter(file, hash))
	if err != nil {
		return err
	}
	return send(io.NewSectionReader(file, 0, size), size, hash.Sum(nil))
}
