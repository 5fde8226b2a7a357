package simulation

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/cluster"
	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/history"
	"github.com/tristore/tristore/internal/testcluster"
	"github.com/tristore/tristore/test/apimodel"
	"github.com/tristore/tristore/test/harness"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first schedule")
	seedCount = flag.Uint64("seed-count", 3, "number of schedules")
	isDebug   = flag.Bool("debug-log", false, "include the nodes' debug records in the log")
)

// faultDuration is the virtual time during which requests are sent and faults begin.
const faultDuration = 20 * time.Second

// collectionDuration exceeds three epochs, the shortest quarantine of 10 s, and a collection on either
// side of it. A wrong deletion of a sealed extent is complete after it.
const collectionDuration = 17 * time.Second

// readRecoveryTimeout bounds the time from the end of the faults, or from an attestation, until every key is readable.
const readRecoveryTimeout = 20 * time.Second

// shortVoterDelay replaces even the only absent voter of a set, which has 15 times as long, after a node_down_timeout of 3 s.
const shortVoterDelay = "200ms"

// simulation is one run of one schedule.
type simulation struct {
	t             *testing.T
	cluster       *testcluster.Cluster
	injector      *injector
	workload      *workload
	modelWorkload *apimodel.Workload
	plan          *schedule
	witnesses     witnessTracker
	clusterID     uint64
	lostStripes   lostStripeChecks

	consistencyProgress, auditProgress checkProgress
	// hasSmallChangeBuffers reports that the change log can have gaps.
	hasSmallChangeBuffers bool

	deletions       deletionWorkload
	rotatedKeys     rotatedKeyList
	recoveryExtents recoveryExtentTracker
	lossWindows     []lossWindow
	hasLostMetadata atomic.Bool
	// statusRecoveryPoint is the recovery point that the last status reported, in the recorder's time.
	statusRecoveryPoint int64
	// missingEvidenceStart is zero unless the last status had EVIDENCE_MISSING.
	missingEvidenceStart time.Time
	// restartedDuringRecovery lists the nodes that have restarted between the last loss of index disks and its recovery.
	restartedDuringRecovery []int
	// lastInterventionTime is that of the operator's last attestation.
	lastInterventionTime time.Time
}

func TestSchedules(t *testing.T) { runSeeds(t, *seedCount, runSchedule) }

// runSeeds runs test in virtual time, in parallel for count seeds.
func runSeeds(t *testing.T, count uint64, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runWithWatchdog(t, func(t *testing.T) { test(t, seed) })
		})
	}
}

func choose[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return (low + time.Duration(random.Int64N(int64(high-low)))).Round(time.Millisecond)
}

// drawOptions shortens every period, so that leases expire and background work runs during the faults.
func drawOptions(seed uint64, random *rand.Rand) testcluster.Options {
	options := testcluster.Options{
		Seed:        seed,
		SiteRTT:     choose(random, 2*time.Millisecond, 20*time.Millisecond, 70*time.Millisecond),
		MaxLogBytes: choose(random, 0, 2<<10),
		Settings: map[string]string{
			"epoch_interval": "1s", "node_down_timeout": "3s", "writer_lease": "4s", "collection_interval": "1s",
			"scrub_period": "15s", "audit_period": "15s", "abandoned_upload_age": "20s", "checkpoint_period": "20s",
			"extent_max_age":          choose(random, "6s", "12s"),
			"extent_max_bytes":        choose(random, "256KiB", "1GiB"),
			"quarantine_period":       choose(random, "0s", "3s"),
			"rebuild_delay":           choose(random, "4s", "15m"),
			"voter_replacement_delay": choose(random, shortVoterDelay, "20s"),
			"range_write_limit":       choose(random, "0", "0", "10"),
			"range_max_bytes":         choose(random, "4KiB", "512MiB", "512MiB"),
		},
	}
	switch random.IntN(10) {
	case 0:
		options.NodesPerSite = 3 // no spare voter, and two shards of a group on one node
	case 1:
		options.IndexCells = 2
	case 2:
		options.Settings["group_width"] = choose(random, "24", "36")
		options.DrivesPerNode = 4
	}
	// These come from the seed, so that they do not shift the draws of the faults.
	options.Settings["repack_age"] = []string{"500ms", "500ms", "500ms", "3s", "6h"}[seed%5]
	if seed%4 == 3 {
		options.Settings["erasure_period"] = "1m"
	}
	if seed%7 == 2 && options.NodesPerSite == 0 && options.IndexCells == 0 {
		options.Settings["repack_group_width"] = "63"
		options.DrivesPerNode = 6
	}
	if seed%3 > 0 {
		options.MemTableBytes = 32 << 10 // several flushes per schedule
	}
	if seed%13 == 5 || seed%13 == 6 {
		options.ChangeBufferBytes = 16 << 10 // It overflows under load, and whenever the log stalls.
	}
	if *isDebug {
		options.LogLevel = slog.LevelDebug
	}
	return options
}

func newSimulation(t *testing.T, options testcluster.Options) *simulation {
	s := &simulation{t: t, injector: newInjector(t), witnesses: witnessTracker{links: map[link]linkHistory{}}}
	s.hasSmallChangeBuffers = options.ChangeBufferBytes != 0
	s.recoveryExtents.durableBlockCounts = map[uint64]uint32{}
	options.Hook, options.Log = s.injector.reachPoint, logInspector{s}
	s.cluster = testcluster.New(t, options)
	s.injector.cluster = s.cluster
	s.clusterID = s.cluster.Node(0).Control.Map().Header.ClusterId
	s.workload = newWorkload(s.cluster, options.Seed)
	s.modelWorkload = newModelWorkload(s.cluster, options.Seed)
	s.cluster.WaitUntil(s.modelWorkload.CreateBucket)
	return s
}

func runSchedule(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 2))
	options := drawOptions(seed, random)
	logEvent(t, "options %+v", options)
	s := newSimulation(t, options)
	s.createDeletionWorkload(seed)
	plan := drawSchedule(s.injector, random)
	s.plan = plan
	if plan.needsForeignImages {
		plan.foreignImages = buildForeignImages(t, options)
	}

	defer s.startTasks(s.watchHealth, s.trackWitnesses, s.trackRecoveryExtents)()

	// These have their own source, so that they do not shift the draws of the faults.
	phaseRandom := rand.New(rand.NewPCG(seed, 11))
	hasCommands := phaseRandom.IntN(2) == 0
	hasProlongedFault := phaseRandom.IntN(4) == 0
	initialSettings := callAdminUntilSuccess(s, adminapi.GetSettings, adminapi.Empty{}).Values
	if phaseRandom.IntN(3) == 0 {
		s.extendQuarantine()
	} else if options.Settings["erasure_period"] != "" {
		// A cluster keeps this period from release 0.3.0, and its cycle fits into faultDuration.
		s.waitUntil("erasure_period is 30 s", func() error {
			return s.cluster.Node(0).Control.ModifyHeader(s.t.Context(), func(header *clusterpb.Header) { header.Settings.ErasurePeriodMs = 30_000 })
		})
	}

	tasks := []func(context.Context){func(ctx context.Context) { s.sendDeletions(ctx, 500*time.Millisecond) }}
	if hasCommands {
		tasks = append(tasks, func(ctx context.Context) { s.runCommands(ctx, rand.New(rand.NewPCG(seed, 12)), time.Second) })
	}
	checkOptions := s.runPlan(tasks...)
	if s.deletions.quarantineStart.IsZero() && options.Settings["erasure_period"] != "" {
		s.changeSettings(map[string]string{"erasure_period": options.Settings["erasure_period"]})
	}
	if hasMetadataLoss(seed) {
		s.readBack(checkOptions)
		s.loseAndRecoverMetadata(rand.New(rand.NewPCG(seed, 9)))
	}
	// With hundreds of ranges, the later phases take minutes of CPU.
	if *isLong || options.Settings["range_max_bytes"] != "4KiB" {
		s.runLaterPhases(seed, hasProlongedFault, phaseRandom, checkOptions)
	}
	s.changeSettings(map[string]string{"quarantine_period": initialSettings["quarantine_period"], "erasure_period": initialSettings["erasure_period"]})
	s.verify(checkOptions)
}

// runLaterPhases adds a prolonged fault or a command to some converged clusters, and ends with the loss of all metadata.
func (s *simulation) runLaterPhases(seed uint64, hasProlongedFault bool, random *rand.Rand, checkOptions history.Options) {
	s.waitUntilConverged(checkOptions)
	if hasProlongedFault {
		s.runProlongedFault(rand.New(rand.NewPCG(seed, 13)))
		s.waitUntilConverged(checkOptions)
	} else if len(s.cluster.Node(0).Control.Map().Cells) == 2 {
		choose(random, s.loseCellAndMountOldDisks, func() { s.stopCellAndRecover(random) })()
		s.waitUntilConverged(checkOptions)
	} else if random.IntN(6) == 0 {
		s.acceptDataLossOfIntactCluster()
		s.waitUntilConverged(checkOptions)
	}
	s.verifyAfterCollection(checkOptions)
	s.destroyAndRecoverAllMetadata(rand.New(rand.NewPCG(seed, 14)))
}

// runPlan runs the workloads and tasks during the faults of s.plan, ends the faults, and returns what the history must satisfy.
func (s *simulation) runPlan(tasks ...func(context.Context)) history.Options {
	plan := s.plan
	var workloads sync.WaitGroup
	ctx, cancel := context.WithTimeout(s.t.Context(), faultDuration)
	defer cancel()
	workloads.Go(func() { s.workload.sendRequests(faultDuration) })
	workloads.Go(func() { s.modelWorkload.Run(ctx) })
	for _, task := range tasks {
		workloads.Go(func() { task(ctx) })
	}
	start := s.workload.recorder.Now()
	s.injector.runEvents(plan.events, faultDuration)
	checkOptions := history.Options{RequireReadBack: true}
	if plan.outage != nil {
		time.Sleep(time.Second) // the last requests end with the site still gone
		checkOptions.Outages = []history.Outage{s.describeOutage(start+int64(plan.outage.start), s.cluster.ListSite(plan.outage.site))}
	}
	s.injector.endFaults()
	workloads.Wait()
	if plan.operator != nil {
		s.waitUntil("the operator's drains and removals are taken back", plan.operator.Finish)
	}
	return checkOptions
}

// verify checks the package's requirements.
func (s *simulation) verify(checkOptions history.Options) {
	s.waitUntilConverged(checkOptions)
	s.verifyAfterCollection(checkOptions)
	s.waitUntil("every key is deleted", s.workload.deleteAllKeys)
	s.waitUntil("every key of the model is deleted", s.modelWorkload.DeleteKeys)
	s.waitUntil("every undeleted key is deleted", s.deletions.deleteAllKeys)
	recoveryExtents := harness.RecoveryExtentBound{}
	s.waitUntil("no object extent remains, and recovery extents expire", func() error { return recoveryExtents.CheckFiles(s.listShardPaths()) })
}

func (s *simulation) waitUntilConverged(checkOptions history.Options) {
	s.readBack(checkOptions)
	s.waitUntil("every Raft group has nine voters", s.checkReplicaRedundancy)
	s.waitUntil("the replicas agree", s.checkReplicaConsistency)
	var verifiedMap *cluster.Map // A slot can move while its former drive is verified.
	s.waitUntil("the data has full redundancy", func() error {
		verifiedMap = s.cluster.Node(0).Control.Map()
		return s.checkDataRedundancy()
	})
	if s.waitUntilMovesEnd(verifiedMap) > 0 {
		s.waitUntil("the data has full redundancy after the moves", s.checkDataRedundancy)
	}
}

func (s *simulation) verifyAfterCollection(checkOptions history.Options) {
	time.Sleep(collectionDuration)
	s.waitUntil("the audit completes", s.checkAudit)
	s.waitUntil("health is ok", s.checkHealthy)
	// A healthy cluster answers every read at the first attempt.
	requireNoError(s.t, s.workload.readAllKeys())
	report := s.checkHistory(checkOptions)
	requireNoError(s.t, s.modelWorkload.ReadBack())
	requireNoError(s.t, s.modelWorkload.Check())
	s.waitUntil("every undecodable stripe is proved unreferenced", s.lostStripes.checkCompletion)
	logEvent(s.t, "outcomes %v and %v", report.OutcomeCounts, s.modelWorkload.ResponseCounts())
	if report.OutcomeCounts[history.Put.String()][history.OK.String()] == 0 {
		s.t.Fatal("no PUT was acknowledged, so the schedule checked nothing")
	}
}

// readBack follows the end of faults. A read that starts readRecoveryTimeout after them must succeed.
func (s *simulation) readBack(checkOptions history.Options) {
	s.lastInterventionTime = time.Now()
	s.waitUntil("every key reads back", func() error {
		delay := time.Since(s.lastInterventionTime)
		err := s.workload.readAllKeys()
		if err != nil && delay > readRecoveryTimeout && s.missingEvidenceStart.IsZero() {
			s.logClusterState(0)
			s.t.Fatalf("FAILURE: a read failed %v after the faults: %v", delay, err)
		}
		return err
	})
	s.checkHistory(checkOptions)
}

func (s *simulation) checkHistory(checkOptions history.Options) *history.Report {
	checkOptions.RefusalsHaveNoEffect = true
	recorded := s.workload.recorder.History()
	for _, window := range s.lossWindows {
		recorded = recorded.AllowLostWrites(window.start, window.end)
	}
	report := history.Check(checkOptions, recorded)
	if err := report.Err(); err != nil {
		s.t.Fatalf("FAILURE: %v", err)
	}
	return report
}

// waitUntil fails the test unless check succeeds within a few virtual minutes.
func (s *simulation) waitUntil(condition string, check func() error) {
	const timeout = 2 * time.Minute
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			s.logClusterState(0)
			s.t.Fatalf("FAILURE: %v passed before %s: %v", timeout, condition, err)
		}
		s.replaceRemovedDrives()
		s.attestStores()
		time.Sleep(time.Second)
	}
	logEvent(s.t, "%s", condition)
}

// defectPattern matches the log records of defects that the cluster would repair and so hide.
var defectPattern = regexp.MustCompile(`Raft assertion|dangling index entry|differs? from the majority|wrong parity|are unrecoverable|handler panicked`)

// logInspector passes the nodes' log records to the test's output.
type logInspector struct{ *simulation }

func (l logInspector) Write(record []byte) (int, error) {
	if !bytes.Contains(record, []byte("level=INFO")) && defectPattern.Match(record) {
		l.t.Errorf("FAILURE: %s", record)
	}
	l.startLostStripeCheck(record)
	return l.t.Output().Write(record)
}

// logEvent writes a line that sorts with the nodes' log records.
func logEvent(t *testing.T, format string, arguments ...any) {
	fmt.Fprintf(t.Output(), "time=%s SIMULATION %s\n", time.Now().UTC().Format("2006-01-02T15:04:05.000Z"), fmt.Sprintf(format, arguments...))
}
