package simulation

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/storage/masterkey"
	"github.com/epochstore/epochstore/internal/testutil/memnet"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// recoveryTimeout bounds every wait for the deployment to recover.
	recoveryTimeout    = time.Minute
	pollInterval       = 250 * time.Millisecond
	defaultDiskLatency = 4 * time.Millisecond
	shortRepairDelay   = 5 * time.Second
	localDelay         = 200 * time.Microsecond
)

// route is one direction between two nodes.
type route struct{ from, to topology.NodeID }

// deployment is two clusters and a witness inside a synctest bubble.
type deployment struct {
	t        *testing.T
	config   *config.File
	network  *memnet.Network
	machines []*machine // The members.
	spares   []*machine // They are in the configuration file, and have never run.
	admin    *admin.Client
	operator *operator.Operator

	operatorTransport *transport.Transport
	masterKeys        map[topology.Site]masterkey.File // Empty without encryption. No fault reaches their file system.

	// artifactDirectory is kept if go test has the -artifacts flag.
	artifactDirectory string
	logger            *slog.Logger // Receives the faults and every node's log.
	logOutput         bytes.Buffer

	cutsMutex sync.Mutex
	cutCounts map[route]int
	// blockedNode is the NodeID to which no other node can connect, or zero. It can connect to them.
	blockedNode atomic.Uint32
}

// layout is the shape of a deployment.
type layout struct {
	nodeCount, shardCount, segmentSize int
	domainCount                        int // Zero gives each node its own failure domain.
	diskCount                          int // Zero keeps the packs in the data directory.
	spareCount                         int // Of each cluster.
	hasAutomaticFailover               bool
	isUnencrypted                      bool
	repairDelay                        time.Duration
	linkDelay                          time.Duration // One way, between sites.
	diskSeed                           uint64        // Fixes the disks' latencies, and what they keep in a crash.
}

func drawLayout(random *rand.Rand) layout {
	return layout{
		nodeCount:            3 + random.IntN(5)/2,
		repairDelay:          []time.Duration{shortRepairDelay, control.DefaultRepairDelay}[random.IntN(3)/2],
		shardCount:           1 + random.IntN(4),
		segmentSize:          16 << 10 << random.IntN(5),
		hasAutomaticFailover: random.IntN(3) > 0,
		linkDelay:            drawDuration(random, time.Millisecond, 40*time.Millisecond),
	}
}

func newConfig(shape layout) *config.File {
	file := &config.File{
		Path:               "/epochstore.toml",
		DeploymentID:       "simulation",
		CreatedAt:          time.Now(),
		IsCreatedEncrypted: !shape.isUnencrypted,
		ShardCount:         shape.shardCount,
		DataDirectory:      "/data",
		PackDirectories:    listMountPoints(shape.diskCount),
		AutomaticFailover:  shape.hasAutomaticFailover,
		PackAgeSeconds:     1,
		SegmentSize:        shape.segmentSize,
		Console:            config.Console{Password: "simulation"},
		Root:               config.Credentials{AccessKey: "SIMULATION", SecretKey: "simulation-secret-key"},
	}
	addNode := func(site topology.Site, index int) {
		id := topology.NewNodeID(site, index)
		node := config.NewNode(id, id.String(), config.DefaultPort, fmt.Sprint(site, index%cmp.Or(shape.domainCount, shape.nodeCount+shape.spareCount)))
		node.Added = index >= shape.nodeCount
		file.Nodes = append(file.Nodes, node)
	}
	for _, site := range topology.Clusters {
		for index := range shape.nodeCount + shape.spareCount {
			addNode(site, index)
		}
	}
	addNode(topology.Witness, 0)
	return file
}

// startDeployment returns once every replica votes. The deployment stops when
// the test ends.
func startDeployment(t *testing.T, shape layout) *deployment {
	d := &deployment{t: t, artifactDirectory: t.ArtifactDir(), config: newConfig(shape), network: memnet.New(), cutCounts: map[route]int{}}
	d.logger = slog.New(slog.NewTextHandler(&d.logOutput, nil))
	d.logEvent("layout %+v", shape)
	authority, err := pki.NewAuthority(d.config.DeploymentID)
	require.NoError(t, err)
	issueCertificate := func(identity string) *tls.Config {
		tlsConfig, err := authority.NewMutualTLS(identity)
		require.NoError(t, err)
		tlsConfig.CurvePreferences = []tls.CurveID{tls.CurveP256} // The cheapest handshake.
		return tlsConfig
	}
	for _, member := range d.config.Nodes {
		m := &machine{deployment: d, id: member.Name, tls: issueCertificate(member.Name.String()), disk: vfs.NewCrashableMem()}
		m.crashRandom, m.latencyRandom = rand.New(rand.NewPCG(shape.diskSeed, uint64(m.id))), rand.New(rand.NewPCG(^shape.diskSeed, uint64(m.id)))
		m.diskLatency.Store(int64(defaultDiskLatency))
		if member.Added {
			d.spares = append(d.spares, m)
		} else {
			d.machines = append(d.machines, m)
		}
	}
	d.setLinkDelay(shape.linkDelay)
	if !shape.isUnencrypted {
		d.createMasterKeys()
	}

	operatorTransport, err := transport.New(transport.Options{
		Self:   transport.Operator,
		Nodes:  d.config.GetNodes(),
		TLS:    issueCertificate(pki.Operator),
		Dial:   d.network.GetHost(transport.Operator).Dial,
		Logger: d.logger,
	})
	require.NoError(t, err)
	d.operatorTransport = operatorTransport
	d.admin, d.operator = admin.NewClient(operatorTransport, d.config.GetNodes()), operator.New(operatorTransport, d.config.GetNodes())
	t.Cleanup(func() {
		d.checkShardCounters()
		require.NoError(t, operatorTransport.Close())
		for _, m := range d.machines {
			m.stop(0)
		}
		time.Sleep(time.Minute) // fasthttp's cleaner goroutine ends only after a sleep.
		t.Logf("log digest %x", sha256.Sum256(d.logOutput.Bytes()))
		if t.Failed() {
			d.saveArtifact("nodes.log", d.logOutput.Bytes())
			t.Logf("the nodes' last errors:\n%s", d.formatLastErrors())
		}
	})
	require.NoError(t, d.config.GetBootstrapToken(d.machines[0].disk).Write())
	for _, m := range d.machines {
		m.start()
	}
	require.NoError(t, d.waitUntilReplicated())
	require.NoError(t, d.waitUntilWitnessIsWeighted())
	_, err = d.operator.Submit(t.Context(), control.ChangeSettings{RepairDelay: &shape.repairDelay})
	require.NoError(t, err)
	return d
}

// formatLastErrors returns an excerpt of the log for a run that keeps no artifacts.
func (d *deployment) formatLastErrors() string {
	const maxLineCount = 10
	lines := slices.DeleteFunc(strings.Split(d.logOutput.String(), "\n"), func(line string) bool { return !strings.Contains(line, "level=ERROR") })
	return strings.Join(lines[max(0, len(lines)-maxLineCount):], "\n")
}

func (d *deployment) saveArtifact(name string, content []byte) {
	require.NoError(d.t, os.WriteFile(filepath.Join(d.artifactDirectory, name), content, 0o600))
}

func (d *deployment) logEvent(format string, arguments ...any) {
	d.logger.Info("SIMULATION " + fmt.Sprintf(format, arguments...))
}

func (d *deployment) listMachines(site topology.Site) []*machine {
	return slices.DeleteFunc(slices.Clone(d.machines), func(m *machine) bool { return m.id.GetSite() != site })
}

func (d *deployment) listSpareIDs() (ids []topology.NodeID) {
	for _, m := range d.spares {
		ids = append(ids, m.id)
	}
	return ids
}

// listRoutes returns the routes that isSelected accepts.
func (d *deployment) listRoutes(isSelected func(route) bool) (routes []route) {
	for _, from := range d.machines {
		for _, to := range d.machines {
			if candidate := (route{from.id, to.id}); from != to && isSelected(candidate) {
				routes = append(routes, candidate)
			}
		}
	}
	return routes
}

func (r route) isBetweenSites() bool { return r.from.GetSite() != r.to.GetSite() }

func (d *deployment) setLinkDelay(delay time.Duration) {
	for _, r := range d.listRoutes(func(route) bool { return true }) {
		if r.isBetweenSites() {
			d.network.SetDelay(r.from, r.to, delay)
		} else {
			d.network.SetDelay(r.from, r.to, localDelay)
		}
	}
}

// cutRoutes cuts the selected routes until the returned function is called. Cuts
// may overlap. Clients and the operator always reach every node.
func (d *deployment) cutRoutes(isSelected func(route) bool) (heal func()) {
	routes := d.listRoutes(isSelected)
	addCuts := func(count int) {
		d.cutsMutex.Lock()
		defer d.cutsMutex.Unlock()
		for _, r := range routes {
			d.cutCounts[r] += count
			d.network.SetCut(r.from, r.to, d.cutCounts[r] > 0)
		}
	}
	d.logEvent("cut %v", routes)
	addCuts(1)
	return func() {
		d.logEvent("heal %v", routes)
		addCuts(-1)
	}
}

func (r route) String() string { return r.from.String() + ">" + r.to.String() }

// waitForStatus polls the status until check accepts it.
func (d *deployment) waitForStatus(check func(*admin.Status) error) error {
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(pollInterval) {
		status, err := d.admin.GetStatus(context.Background())
		if err == nil {
			err = check(status)
		}
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("no recovery within %v: %w", recoveryTimeout, err)
		}
	}
}

func (d *deployment) waitUntilReplicated() error { return d.waitForStatus(chaos.CheckReplicated) }

// waitUntilDrained is waitUntilReplicated, and also waits for the drain of every earlier epoch.
func (d *deployment) waitUntilDrained() error {
	return d.waitForStatus(func(status *admin.Status) error {
		if len(status.UndrainedEpochs) > 0 {
			return fmt.Errorf("epochs %v are undrained", status.UndrainedEpochs)
		}
		return chaos.CheckReplicated(status)
	})
}

// findPrimary returns the owner of the latest epoch, or any cluster if no node answers.
func (d *deployment) findPrimary() topology.Site {
	status, err := d.admin.GetStatus(context.Background())
	if err != nil {
		return topology.ClusterA
	}
	return status.Primary
}
