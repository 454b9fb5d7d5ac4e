package workload

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	versionClientCount = 2
	// A client's keys come into use one by one, like the accounts of a PurgeLoad.
	recentVersionedKeyCount = 32
)

// VersionLoad adds, removes, edits, reads and lists versions in a versioned bucket of its own.
// Some reads are anonymous. It suspends versioning at times, and a lifecycle rule expires some of its uploads.
type VersionLoad struct {
	*Driver
	anonymous      *Driver // Only its clients are used.
	versionClients [versionClientCount]versionClient
}

// versionClient sends one request at a time to keys that no other client uses.
type versionClient struct {
	exchange
	index  int
	keys   []*history.VersionedKey
	report history.Report
	log    bytes.Buffer
	// anonymousClients maps each client of the driver to one for the same node that does not sign.
	anonymousClients map[*s3client.Client]*s3client.Client
}

// NewVersionLoad returns a load with an empty history.
func NewVersionLoad(options Options) (*VersionLoad, error) {
	driver, err := NewDriver(options)
	if err != nil {
		return nil, err
	}
	options.Client.Credentials = s3client.Credentials{}
	anonymous, err := NewDriver(options)
	if err != nil {
		return nil, err
	}
	anonymousClients := map[*s3client.Client]*s3client.Client{}
	for cluster, clients := range driver.clients {
		for node, client := range clients {
			anonymousClients[client] = anonymous.clients[cluster][node]
		}
	}
	l := &VersionLoad{Driver: driver, anonymous: anonymous}
	for index := range l.versionClients {
		l.versionClients[index] = versionClient{exchange: exchange{driver: driver}, index: index, anonymousClients: anonymousClients}
	}
	return l, nil
}

// CloseIdleConnections is Driver.CloseIdleConnections that includes the anonymous clients.
func (l *VersionLoad) CloseIdleConnections() {
	l.Driver.CloseIdleConnections()
	l.anonymous.CloseIdleConnections()
}

// CreateBucket is Driver.CreateBucket that also enables versioning and sets the lifecycle rule.
func (l *VersionLoad) CreateBucket(cluster topology.Site) error {
	current := exchange{driver: l.Driver}
	sendPrepared := func() error {
		return errors.Join(l.clients[cluster][0].Do(&current.request, &current.response), current.response.CheckStatus())
	}
	current.beginVersioningRequest("Enabled")
	err := errors.Join(l.Driver.CreateBucket(cluster), sendPrepared())
	current.beginLifecycleRequest()
	return errors.Join(err, sendPrepared())
}

// Run sends requests until ctx ends, and waits for their replies.
func (l *VersionLoad) Run(ctx context.Context, seed uint64) {
	var clients sync.WaitGroup
	for index := range uint64(versionClientCount) {
		clients.Go(func() { followPrimary(ctx, rand.New(rand.NewPCG(seed, index)), l.versionClients[index].sendRequest) })
	}
	clients.Wait()
}

// Check reads the final state and returns what the load has found. Call it after Run has returned and both backlogs are empty.
func (l *VersionLoad) Check(ctx context.Context) (report history.Report, err error) {
	for index := range l.versionClients {
		err = errors.Join(err, l.versionClients[index].checkFinalState(ctx))
		report.Add(l.versionClients[index].report)
	}
	return report, err
}

// WriteText writes one line per request.
func (l *VersionLoad) WriteText(output io.Writer) (err error) {
	for index := 0; index < versionClientCount && err == nil; index++ {
		_, err = output.Write(l.versionClients[index].log.Bytes())
	}
	return err
}

func (c *versionClient) getName(key int) string { return fmt.Sprintf("%d/%d.jpg", c.index, key) }

func (c *versionClient) addViolation(key int, err error) {
	if err != nil {
		c.report.AddVersionViolation(uint32(key), fmt.Errorf("%s/%s at %v: %w", c.request.Bucket, c.getName(key), c.driver.history.GetTime(), err))
	}
}

func (c *versionClient) getVersionID() string {
	return string(c.response.Header.Peek("X-Amz-Version-Id"))
}

func (c *versionClient) sendRequest(cluster topology.Site, random *rand.Rand) (isPrimary bool) {
	clients := c.driver.clients[cluster]
	c.client = clients[random.IntN(len(clients))]
	if random.IntN(requestsPerStatusChange) == 0 {
		c.changeStatus(random)
	}
	if len(c.keys) <= int(c.driver.history.GetTime()/newAccountInterval) {
		c.keys = append(c.keys, new(history.VersionedKey))
	}
	key := len(c.keys) - 1 - random.IntN(min(len(c.keys), recentVersionedKeyCount))
	var id string
	if random.IntN(2) == 0 {
		id = c.keys[key].GetRecentID(random.IntN(3))
	}
	acl := []history.Value{history.PrivateACL, history.PublicACL}[random.IntN(2)]
	switch draw := random.IntN(78); {
	case draw < 20:
		return c.putVersion(key, acl, draw < 2).IsPrimary
	case draw < 30:
		return c.deleteVersion(key, id).IsPrimary
	case draw < 42:
		return c.tagVersion(key, id).IsPrimary
	case draw < 53:
		return c.readVersion(key, id).IsPrimary
	case draw < 59:
		reply, _ := c.listVersions(key, false)
		return reply.IsPrimary
	case draw < 69:
		return c.setVersionACL(key, id, acl).IsPrimary
	case draw < 77:
		return c.readAnonymously(key, id).IsPrimary
	}
	return c.purgeKey(key).IsPrimary
}

// beginVersionRequest prepares a request for version id of key, or for its current version if id is empty.
func (c *versionClient) beginVersionRequest(method string, key int, query, id string) {
	if id != "" && query != "" {
		query += "&"
	}
	if id != "" {
		query += "versionId=" + id
	}
	c.beginRequest(method, c.getName(key), query)
}

func (c *versionClient) sendPrepared(key int) *history.Operation {
	return c.sendWithClient(c.client, key, nil)
}

// sendWithClient sends the prepared request. The outcome is NotFound for a missing
// version, a delete marker, or a version that an anonymous client may not read. It is Refused for
// another unexpected reply if mayRefuse, which may be nil, accepts that.
func (c *versionClient) sendWithClient(client *s3client.Client, key int, mayRefuse func(*history.Operation) bool) *history.Operation {
	reply := &history.Operation{Kind: history.Put}
	c.decodeResult(reply, client.Do(&c.request, &c.response))
	if c.report.OperationCount++; reply.Outcome == history.Unexpected {
		if code := c.response.GetErrorCode(); code == "NoSuchVersion" || code == "MethodNotAllowed" || (code == "AccessDenied" && client != c.client) {
			reply.Outcome = history.NotFound
		} else if mayRefuse != nil && mayRefuse(reply) {
			reply.Outcome = history.Refused
		} else {
			c.addViolation(key, c.response.CheckStatus())
		}
	}
	if reply.Pull == history.PullMerged {
		c.report.PulledCount++
	}
	fmt.Fprintf(&c.log, "%v %s %s/%s?%s %v: %v in %v, epoch %d, primary %t, drained %t, pull %v, version %s\n", c.driver.history.GetTime(), c.request.Method,
		c.request.Bucket, c.getName(key), c.request.Query, c.request.Headers, reply.Outcome, reply.Cluster, reply.Epoch, reply.IsPrimary, reply.IsDrained, reply.Pull, c.getVersionID())
	return reply
}

func formatETag(body []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(body)) }

func (c *versionClient) putVersion(key int, acl history.Value, isExpiring bool) *history.Operation {
	c.beginVersionRequest(http.MethodPut, key, "", "")
	c.setObjectBody(history.Value(c.driver.lastWrite.Add(1)))
	c.addHeader("x-amz-acl", cannedACLs[acl])
	if isExpiring {
		c.addHeader("x-amz-tagging", "write="+formatValue(expiringTag))
	}
	reply := c.sendPrepared(key)
	c.keys[key].RecordAddition(reply, history.ObjectVersion{ID: c.getVersionID(), ETag: formatETag(c.body)}, acl)
	if isExpiring {
		c.keys[key].RecordExpiringTag(reply, expiringTag)
	}
	return reply
}

func (c *versionClient) deleteVersion(key int, id string) *history.Operation {
	c.beginVersionRequest(http.MethodDelete, key, "", id)
	reply := c.sendWithClient(c.client, key, func(reply *history.Operation) bool {
		return id != "" && isRemovalAboveMissingChanges(&c.response) && c.keys[key].MayRefuseRemoval(reply, id)
	})
	if id == "" {
		c.keys[key].RecordAddition(reply, history.ObjectVersion{ID: c.getVersionID()}, history.PrivateACL)
	} else {
		c.keys[key].RecordRemoval(reply, id)
	}
	return reply
}

func (c *versionClient) purgeKey(key int) *history.Operation {
	c.beginVersionRequest(http.MethodDelete, key, "purge=", "")
	reply := c.sendPrepared(key)
	if result := new(purgeResult); reply.Outcome == history.Succeeded && xml.Unmarshal(c.response.Body, result) == nil {
		reply.Cluster = topology.GetOwner(result.findVersion(c.getName(key)).GetEpoch()) // A switchover can divide the shards.
	}
	c.keys[key].RecordRemoval(reply, "")
	return reply
}

func (c *versionClient) readVersion(key int, id string) *history.Operation {
	c.beginVersionRequest(http.MethodGet, key, "", id)
	reply := c.sendPrepared(key)
	var shown []history.ObjectVersion
	if reply.Outcome == history.Succeeded {
		shown = []history.ObjectVersion{{ID: c.getVersionID(), ETag: formatETag(c.response.Body)}}
	} else if c.getVersionID() != "" {
		shown = []history.ObjectVersion{{ID: c.getVersionID()}}
	}
	if reply.Outcome.IsAnswer() {
		c.addViolation(key, c.keys[key].CheckRead(reply, id, shown))
	}
	return reply
}

func (c *versionClient) listVersions(key int, isFinal bool) (reply *history.Operation, listed []history.ObjectVersion) {
	c.beginRequest(http.MethodGet, "", fmt.Sprintf("prefix=%d%%2F%d.&versions=", c.index, key))
	if reply = c.sendPrepared(key); reply.Outcome != history.Succeeded {
		return reply, nil
	}
	var listing struct {
		Elements []history.ObjectVersion `xml:",any"`
	}
	err := xml.Unmarshal(c.response.Body, &listing)
	for _, element := range listing.Elements {
		if element.ID != "" {
			listed = append(listed, element)
		}
	}
	reply.IsFinal = isFinal
	if err = errors.Join(err, c.keys[key].CheckListing(reply, listed)); errors.Is(err, history.ErrExpiryUnshipped) {
		return &history.Operation{Outcome: history.Refused}, nil // The caller retries, and fails unless the expiry arrives.
	}
	c.addViolation(key, err)
	return reply, listed
}

// checkFinalKey reports whether cluster answered every request about key.
func (c *versionClient) checkFinalKey(cluster topology.Site, key int) bool {
	reply, listed := c.listVersions(key, true)
	for _, version := range listed {
		if version.ETag != "" && !c.checkFinalValues(key, version) {
			return false
		}
	}
	return reply.Outcome == history.Succeeded && reply.Cluster == cluster
}

func (c *versionClient) checkFinalState(ctx context.Context) error {
	for key := range c.keys {
		if err := c.retryInBothClusters(ctx, c.getName(key), func(cluster topology.Site) bool { return c.checkFinalKey(cluster, key) }); err != nil {
			return err
		}
		c.report.FinalKeyCount++
	}
	return nil
}

// retryInBothClusters tries the nodes of each cluster in turn, until sendRequests reports that the cluster answered.
func (e *exchange) retryInBothClusters(ctx context.Context, key string, sendRequests func(topology.Site) bool) error {
	for cluster, clients := range e.driver.clients {
		for attempt := 0; ; attempt++ {
			if e.client = clients[attempt%len(clients)]; sendRequests(cluster) {
				break
			}
			if attempt == maxAttemptCount || ctx.Err() != nil {
				return fmt.Errorf("cluster %s gave no answer about %s in %d attempts", cluster, key, attempt+1)
			}
			time.Sleep(retryInterval)
		}
	}
	return nil
}
