package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	policyBucket       = "policies"
	revocationInterval = 2 * time.Second
)

// revocationLoad revokes access to the keys 0, 1, 2 and so on by bucket policy, while it reads and writes them through every node.
type revocationLoad struct {
	*deployment
	mutex      sync.Mutex
	revokedAt  []time.Time   // When the revocation of each key was acknowledged.
	hasRevoked chan struct{} // Closed at the first acknowledgement.
}

// startRevocationLoad returns once a revocation is acknowledged, since faults may prevent all later ones.
// It checks every answer until the returned function is called.
func (d *deployment) startRevocationLoad(seed uint64) (stop func()) {
	options := d.makeWorkloadOptions(policyBucket, drawBodySize)
	d.createBucket(require.Value(workload.NewDriver(options)))
	load := &revocationLoad{deployment: d, hasRevoked: make(chan struct{})}
	ctx, cancel := context.WithCancel(d.t.Context())
	var clients []*s3client.Client
	var running sync.WaitGroup
	for _, endpoint := range slices.Concat(options.Endpoints[topology.ClusterA], options.Endpoints[topology.ClusterB]) {
		client, random := require.Value(s3client.New(endpoint, options.Client)), rand.New(rand.NewPCG(seed, uint64(len(clients))))
		d.t.Cleanup(client.CloseIdleConnections)
		clients = append(clients, client)
		running.Go(func() { load.accessKeys(ctx, endpoint, client, random) })
	}
	running.Go(func() { load.revokeKeys(ctx, clients) })
	select {
	case <-load.hasRevoked:
	case <-time.After(commandTimeout):
		d.t.Errorf("no revocation by policy was acknowledged within %v without faults", commandTimeout)
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func (l *revocationLoad) listRevocations() []time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.revokedAt
}

func (l *revocationLoad) revokeKeys(ctx context.Context, clients []*s3client.Client) {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		var resources []string
		for key := range len(l.listRevocations()) + 1 {
			resources = append(resources, fmt.Sprintf(`"arn:aws:s3:::%s/%d"`, policyBucket, key))
		}
		document := fmt.Appendf(nil, `{"Version": "2012-10-17", "Statement": [{"Effect": "Deny", "Principal": "*",
			"Action": ["s3:GetObject", "s3:PutObject"], "Resource": [%s]}]}`, strings.Join(resources, ","))
		var response s3client.Response
		err := clients[attempt%len(clients)].Do(&s3client.Request{Method: http.MethodPut, Bucket: policyBucket, Query: "policy=", Body: document}, &response)
		if err != nil || response.CheckStatus() != nil {
			time.Sleep(pollInterval)
			continue
		}
		l.mutex.Lock()
		if l.revokedAt = append(l.revokedAt, time.Now()); len(l.revokedAt) == 1 {
			close(l.hasRevoked)
		}
		l.mutex.Unlock()
		time.Sleep(revocationInterval)
	}
}

// accessKeys fails if a node grants access after it has denied it, with a lease from after the revocation, or after RevocationDelay.
func (l *revocationLoad) accessKeys(ctx context.Context, endpoint string, client *s3client.Client, random *rand.Rand) {
	for deniedThrough := -1; ctx.Err() == nil; time.Sleep(drawDuration(random, 0, time.Second)) {
		revokedAt, start := l.listRevocations(), time.Now()
		age := random.IntN(len(revokedAt)+1) >> (4 * random.IntN(2)) // Half of the requests are for the latest keys.
		key, method := len(revokedAt)-age, []string{http.MethodGet, http.MethodPut}[random.IntN(2)]
		var response s3client.Response
		if client.Do(&s3client.Request{Method: method, Bucket: policyBucket, Key: strconv.Itoa(key)}, &response) != nil {
			continue
		}
		maxDelay := controlrpc.RevocationDelay
		if method == http.MethodPut || string(response.Header.Peek("x-epochstore-role")) == string(controlrpc.RolePrimary) {
			maxDelay = controlrpc.LeaseDuration
		}
		isGranted := response.CheckStatus() == nil || response.GetErrorCode() == "NoSuchKey"
		if response.GetErrorCode() == "AccessDenied" {
			deniedThrough = max(deniedThrough, key)
		} else if isOverdue := key < len(revokedAt) && start.Sub(revokedAt[key]) > maxDelay; isGranted && (isOverdue || key <= deniedThrough) {
			l.t.Errorf("%s granted %s of the revoked key %d at %v; it has denied key %d, and the revocations were at %v", endpoint, method, key, start, deniedThrough, revokedAt)
		}
	}
}

func TestIsolatedClusterStopsGrantingWhatAPolicyRevokes(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, shape layout, random *rand.Rand) {
		shape.hasAutomaticFailover, shape.nodeCount, shape.shardCount, shape.diskCount = true, 3, 1, 0
		d := startDeployment(t, shape)
		stopLoad := d.startRevocationLoad(random.Uint64())
		time.Sleep(2 * revocationInterval)
		heal := d.cutRoutes(func(r route) bool {
			return r.isBetweenSites() && (r.from.GetSite() == topology.ClusterA || r.to.GetSite() == topology.ClusterA)
		})
		time.Sleep(controlrpc.RevocationDelay + 25*time.Second)
		heal()
		stopLoad()
	})
}
