package inventory

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/feed"
	"github.com/tristore/tristore/internal/flow"
	"github.com/tristore/tristore/internal/jobs"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/systembucket"
	"github.com/tristore/tristore/internal/timing"
)

const (
	pageSize = 1000
	// A file is built in memory, and ends with the page that reaches either limit.
	maxFileBytes = 16 << 20
	maxFileRows  = 1_000_000
	pollInterval = 2 * time.Second
	// maxSleep makes a task notice a reset of the cluster time.
	maxSleep      = time.Hour
	runNameFormat = "2006-01-02T15-04Z"
)

type job struct {
	*Service
	id        string
	bucket    *clusterpb.Bucket
	inventory *clusterpb.Inventory
}

// run is one listing of the bucket.
type run struct {
	StartTime time.Time
	Division  *jobs.KeyDivision
	// FeedCursor, if the bucket has a feed, precedes every change that the listing can miss.
	FeedCursor  string
	IsPublished bool
}

// part is a task's progress in the run that began at StartTime.
type part struct {
	StartTime              time.Time
	LastKey, VersionMarker string
	Files                  []manifestFile
	IsComplete             bool
}

type taskState struct {
	// Run is present in task 0.
	Run  *run
	Part part
}

type manifestFile struct {
	Key  string `json:"key"`
	Size int    `json:"size"`
	MD5  string `json:"MD5checksum"`
}

type manifest struct {
	SourceBucket      string         `json:"sourceBucket"`
	DestinationBucket string         `json:"destinationBucket"`
	Version           string         `json:"version"`
	CreationTimestamp string         `json:"creationTimestamp"`
	FileFormat        string         `json:"fileFormat"`
	FileSchema        string         `json:"fileSchema"`
	Files             []manifestFile `json:"files"`
	FeedCursor        string         `json:"feedCursor,omitempty"`
}

func (j *job) runTask(ctx context.Context, task *jobs.Task) error {
	var state taskState
	if _, err := task.LoadState(&state); err != nil {
		return err
	}
	for {
		delay, err := j.runStep(ctx, task, &state)
		if err != nil {
			return err
		}
		if !timing.Sleep(ctx, min(delay, maxSleep)) {
			return ctx.Err()
		}
	}
}

// runStep does the work that is due, and returns the delay until the next step.
func (j *job) runStep(ctx context.Context, task *jobs.Task, state *taskState) (time.Duration, error) {
	now, err := j.WaitForTime(ctx)
	if err != nil {
		return 0, err
	}
	if task.Index == 0 {
		if state.Run == nil || state.Run.IsPublished && j.computeDelay(state.Run, now) == 0 {
			if state.Run, err = j.startRun(ctx, now); err != nil {
				return 0, err
			}
			task.SetState(state)
		}
		if err := task.Save(ctx); err != nil {
			return 0, err
		}
	}
	var first taskState
	if _, err := task.ReadStoredState(ctx, j.id, 0, &first); err != nil || first.Run == nil {
		return pollInterval, err
	}
	if first.Run.IsPublished {
		task.SetPhase("waiting for the next run")
		task.SetCompleteUntil(first.Run.StartTime)
		return max(j.computeDelay(first.Run, now), pollInterval), nil
	}
	task.SetPhase("listing")
	if err := j.writePart(ctx, task, state, first.Run); err != nil || task.Index != 0 {
		return pollInterval, err
	}
	files, isComplete, err := j.collectFiles(ctx, task, first.Run)
	if err != nil || !isComplete {
		return pollInterval, err
	}
	if err := j.writeManifest(ctx, first.Run, files); err != nil {
		return 0, err
	}
	state.Run.IsPublished = true
	task.SetState(state)
	task.AddCount("runs", 1)
	return 0, nil
}

// computeDelay returns the time until the run after last is due.
func (j *job) computeDelay(last *run, now time.Time) time.Duration {
	return max(getPeriod(j.inventory)-now.Sub(last.StartTime).Abs(), 0)
}

func (j *job) startRun(ctx context.Context, now time.Time) (*run, error) {
	started := &run{StartTime: now.UTC()}
	if cursor, err := j.Feeds.GetNewestCursor(ctx, j.bucket.Id); err == nil {
		started.FeedCursor = cursor.String()
	} else if !errors.Is(err, feed.ErrNoFeed) {
		return nil, err
	}
	var err error
	if started.Division, err = jobs.DivideKeys(ctx, j.Index, j.bucket.Id, int(j.inventory.TaskCount)); err != nil {
		return nil, err
	}
	return started, nil
}

// writePart returns once the task's span is in files, and its stored state says so.
func (j *job) writePart(ctx context.Context, task *jobs.Task, state *taskState, current *run) error {
	span := current.Division.GetSpan(task.Index)
	if !state.Part.StartTime.Equal(current.StartTime) {
		state.Part = part{StartTime: current.StartTime, LastKey: span.After}
	} else if state.Part.IsComplete {
		return nil
	}
	for !state.Part.IsComplete {
		content, rowCount, err := j.buildFile(ctx, &state.Part, &span)
		if err != nil {
			return err
		}
		if rowCount > 0 {
			name := fmt.Sprintf("data/%s-%016x%s", current.StartTime.Format(runNameFormat), rand.Uint64(), formats[j.inventory.Format].extension)
			file, err := j.putFile(ctx, name, content, formats[j.inventory.Format].contentType)
			if err != nil {
				return err
			}
			state.Part.Files = append(state.Part.Files, file)
			task.AddCount("rows", int64(rowCount))
		}
		if state.Part.IsComplete { // The stored state would keep the key after its erasure.
			state.Part.LastKey, state.Part.VersionMarker = "", ""
		}
		task.SetState(state)
	}
	return task.Save(ctx)
}

// buildFile lists the keys that follow the position of p, and advances it.
func (j *job) buildFile(ctx context.Context, p *part, span *jobs.KeySpan) (_ []byte, rowCount int, _ error) {
	list := j.Store.List
	if j.inventory.IncludesAllVersions {
		list = j.Store.ListVersions
	}
	var content bytes.Buffer
	writer := formats[j.inventory.Format].newWriter(&content, j.bucket.Name, selectColumns(j.inventory))
	for p.IsComplete = span.IsEmpty; !p.IsComplete && content.Len() < maxFileBytes && rowCount < maxFileRows; {
		page, err := list(ctx, object.ListQuery{BucketID: j.bucket.Id, Prefix: j.inventory.GetPrefix(), StartAfter: p.LastKey, VersionMarker: p.VersionMarker, Limit: pageSize})
		if err != nil {
			return nil, 0, err
		}
		entries := page.Entries
		if end := slices.IndexFunc(entries, func(entry object.ListEntry) bool { return span.EndsBefore(entry.Key) }); end >= 0 {
			entries, page.IsTruncated = entries[:end], false
		}
		if err := writer.writeRows(entries); err != nil {
			return nil, 0, err
		}
		rowCount += len(entries)
		p.IsComplete = !page.IsTruncated
		if len(entries) > 0 {
			last := &entries[len(entries)-1]
			p.LastKey = last.Key
			if j.inventory.IncludesAllVersions {
				p.VersionMarker = last.FormatVersionMarker()
			}
		}
	}
	err := writer.Close()
	return content.Bytes(), rowCount, err
}

func (j *job) collectFiles(ctx context.Context, task *jobs.Task, current *run) (files []manifestFile, isComplete bool, _ error) {
	files = []manifestFile{}
	for index := range int(j.inventory.TaskCount) {
		var state taskState
		if _, err := task.ReadStoredState(ctx, j.id, index, &state); err != nil || !state.Part.IsComplete || !state.Part.StartTime.Equal(current.StartTime) {
			return nil, false, err
		}
		files = append(files, state.Part.Files...)
	}
	return files, true, nil
}

// writeManifest writes the checksum last, which tells readers that the inventory is complete.
func (j *job) writeManifest(ctx context.Context, current *run, files []manifestFile) error {
	format := formats[j.inventory.Format]
	content, err := json.MarshalIndent(manifest{
		SourceBucket: j.bucket.Name, DestinationBucket: "arn:aws:s3:::" + j.inventory.TargetBucket, Version: "2016-11-30",
		CreationTimestamp: strconv.FormatInt(current.StartTime.UnixMilli(), 10), FileFormat: format.name,
		FileSchema: format.formatSchema(selectColumns(j.inventory)), Files: files, FeedCursor: current.FeedCursor,
	}, "", "  ")
	if err != nil {
		return err
	}
	var symlinks strings.Builder
	for _, file := range files {
		fmt.Fprintf(&symlinks, "s3://%s/%s\n", j.inventory.TargetBucket, file.Key)
	}
	if _, err := j.putFile(ctx, "hive/dt="+current.StartTime.Format("2006-01-02-15-04")+"/symlink.txt", []byte(symlinks.String()), "text/plain"); err != nil {
		return err
	}
	directory := current.StartTime.Format(runNameFormat)
	written, err := j.putFile(ctx, directory+"/manifest.json", content, "application/json")
	if err == nil {
		_, err = j.putFile(ctx, directory+"/manifest.checksum", []byte(written.MD5), "text/plain")
	}
	return err
}

// putFile waits while the cluster refuses writes for a short time, so that the listing is not repeated.
func (j *job) putFile(ctx context.Context, name string, content []byte, contentType string) (manifestFile, error) {
	const maxAttempts = 6
	prefix := FormatPrefix(j.bucket, j.inventory)
	file := manifestFile{Key: prefix + name, Size: len(content), MD5: fmt.Sprintf("%x", md5.Sum(content))}
	target, err := findTarget(j.Source.Map(), j.bucket, j.inventory)
	if err != nil {
		return file, err
	}
	if err := new(policy.JobChecker).CheckActions(target, file.Key, policy.PutObject); err != nil {
		return file, err
	}
	if !slices.Contains(target.InventoryPrefixes, prefix) {
		if err := j.recordPrefix(ctx, target.Id, prefix, true); err != nil {
			return file, err
		}
	}
	var backoff jobs.Backoff
	for attempt := 1; ; attempt++ {
		_, err = j.Store.Put(ctx, object.Address{BucketID: target.Id, Key: file.Key}, systembucket.NewContent(content), object.Metadata{ContentType: contentType}, object.Conditions{})
		if _, isRefusal := errors.AsType[*flow.Refusal](err); !isRefusal || attempt == maxAttempts || !backoff.Wait(ctx) {
			return file, cmp.Or(ctx.Err(), err)
		}
	}
}
