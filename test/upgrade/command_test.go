package upgrade

import (
	"net/http"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// unknownCommand has a kind that this build does not know.
type unknownCommand struct{ shard.AdvanceEpoch }

func (*unknownCommand) MarshalMsg(kind []byte) ([]byte, error) { return append(kind[:0], 0xff), nil }

func TestInvalidCommandsStopNoReplica(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ShardCount: 1})
	file, sender := cluster.GetConfig(), topology.NewNodeID(clusterB, 2)
	remote, err := operator.Dial(file)
	require.NoError(t, err)
	defer remote.Close()
	if _, err := remote.Submit(t.Context(), control.FinishRebuild{Cluster: topology.Witness}); err == nil || !strings.Contains(err.Error(), "malformed") {
		t.Errorf("a control command for a site that is no cluster returned %v, expected a refusal", err)
	}
	_, err = remote.Refresh(t.Context())
	require.NoError(t, err)

	// The test stands in for a node of another release.
	cluster.KillNode(sender)
	tlsConfig, err := file.LoadTLS(sender.String())
	require.NoError(t, err)
	network, err := transport.New(transport.Options{Self: sender, Nodes: file.GetNodes(), TLS: tlsConfig})
	require.NoError(t, err)
	defer network.Close()
	router := shardrpc.NewRouter(network, remote.GetConfiguration)
	withoutBody := object.Record{Content: object.Content{Size: 4}}
	for expected, command := range map[string]shard.Command{
		"unknown kind":     &unknownCommand{},
		"operation 200":    &shard.Write{Epoch: 1, Operation: 200},
		"lacks its Record": &shard.Write{Epoch: 1, Operation: shard.OperationPut},
		"has size 4":       &shard.Write{Epoch: 1, Operation: shard.OperationPut, Record: &withoutBody},
		"offer 0":          &shard.Merge{SenderIncarnation: 1, Offers: []shard.Offer{{Record: withoutBody, HasBody: true}}},
	} {
		if err := router.Propose(t.Context(), shardrpc.Address{Cluster: clusterA}, command); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the proposal of %T returned %v, expected an error with %q", command, err, expected)
		}
	}
	a := newRootClient(t, file, clusterA)
	a.requireSuccess(http.MethodPut, "photos", "")
	a.putObject("photos/key", smallSize)
}
