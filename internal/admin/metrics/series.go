package metrics

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

func collectControl(out output, client *controlrpc.Client) {
	configuration, statistics := client.GetConfiguration(), client.GetStatistics()
	out.addGauge("epoch", "The latest activated epoch that the node knows.", float64(configuration.Epoch))
	out.addGauge("undrained_epochs", "Earlier epochs that are not yet drained.", float64(len(configuration.ListEpochs(control.EpochUndrained))))
	out.addFlag("failover_blocked", "Whether the primary has failed with more lag than automatic failover allows.", configuration.Clusters[configuration.GetPrimary()].Health.IsFailoverBlocked)
	out.addGauge("shards", "Shards per cluster.", float64(configuration.ShardCount))
	out.addFlag("lease_held", "Whether the node holds a lease to accept writes.", client.GetRole().Role == controlrpc.RolePrimary)
	out.addCounter("lease_renewals_total", "Successful reads of the epoch record.", statistics.Renewals)
	out.addCounter("lease_renewal_failures_total", "Failed reads of the epoch record.", statistics.RenewalFailures)
}

// collectShards emits a shard's series only at its confirmed leader, so that an
// unreachable shard is absent rather than zero.
func collectShards(out output, server *admin.Server) {
	usage := server.GetUsage()
	out.addGauge("replicas", "Shard replicas on the node.", float64(usage.Replicas))
	out.addGauge("replicas_recovering", "Replicas that may not vote until they catch up.", float64(usage.RecoveringReplicas))
	out.addFlag("control_leader", "Whether the node leads the control group.", usage.IsControlLeader)
	reports, err := server.ListLedShards(context.Background())
	if err != nil {
		out.metrics <- prometheus.NewInvalidMetric(out.newDescriptor("shard_backlog_objects", ""), err)
	}
	collectNotificationLags(out, reports)
	for _, report := range reports {
		out, status := out.withLabel("shard", fmt.Sprint(report.ID)), report.Status
		out.addGauge("shard_backlog_objects", "Objects with changes that the other cluster has not merged.", float64(status.BacklogObjects))
		out.addGauge("shard_backlog_bytes", "Content bytes of the backlog.", float64(status.BacklogBytes))
		out.addGauge("shard_backlog_age_seconds", "Age of the oldest unshipped change.", report.BacklogAgeSeconds)
		out.addGauge("shard_deferred_objects", "Backlog objects that wait for their content to be shipped.", float64(status.DeferredObjects))
		collectShardPacks(out, report.Packs)
		out.addGauge("shard_tombstones", "An upper bound on the uncollected tombstones.", float64(status.Tombstones))
	}
}

func collectRaft(out output, statistics multiraft.Statistics) {
	out.addGauge("elastic_slowdown", "The factor by which elastic work on the processors yields to users.", statistics.ElasticSlowdown)
	out.addGauge("elastic_disk_slowdown", "The factor by which elastic work on the disks yields to users.", statistics.ElasticDiskSlowdown)
	out.addCounter("raft_proposed_commands_total", "Commands proposed on the node.", statistics.ProposedCommands)
	out.addCounter("raft_proposed_entries_total", "Raft entries proposed; one can carry many commands.", statistics.ProposedEntries)
	out.addCounter("raft_applied_commands_total", "Commands applied by all replicas on the node.", statistics.AppliedCommands)
	out.addCounter("raft_read_indexes_total", "Quorum confirmations, each for a batch of reads.", statistics.ReadIndexes)
	out.addCounter("raft_overloads_total", "Requests refused because too many were outstanding.", statistics.OverloadRefusals)
	out.addCounter("raft_elections_won_total", "Times that a replica on the node became leader.", statistics.ElectionsWon)
	out.addCounter("raft_snapshots_installed_total", "Replicas that caught up from a snapshot.", statistics.SnapshotsInstalled)
}

func collectLog(out output, statistics segmentlog.Statistics) {
	out.addCounter("log_written_bytes_total", "Bytes appended to the segment log.", statistics.WrittenBytes)
	out.addCounter("log_read_bytes_total", "Bytes of the segment log read from the disk.", statistics.DiskReadBytes)
	out.addCounter("log_syncs_total", "Group commits.", statistics.SyncCount)
	out.addFloatCounter("log_sync_seconds_total", "Time spent in group commits.", statistics.SyncDuration.Seconds())
	out.addGauge("log_size_bytes", "Size of all segments.", float64(statistics.SizeBytes))
	out.addGauge("disk_available_bytes", "Free space on the data disk.", float64(statistics.AvailableBytes))
	out.addFlag("disk_full", "Whether the node refuses uploads for lack of space.", statistics.IsFull)
}

func collectStore(out output, statistics rowstore.Statistics) {
	out.addGauge("index_size_bytes", "Size of the row index on disk.", float64(statistics.IndexSizeBytes))
	out.addCounter("compaction_relocated_bytes_total", "Live bytes that compaction copied.", statistics.RelocatedBytes)
	out.addCounter("compaction_removed_segments_total", "Segments that compaction removed.", statistics.RemovedSegmentCount)
	out.addGauge("log_scrub_progress_ratio", "Progress of the current scrub pass over the index and the log.", statistics.Scrub.Progress)
	out.addCounter("scrub_bytes_total", "Body bytes that the scrub verified.", statistics.ScrubbedBytes)
	out.addCounter("corrupt_bodies_total", "Bodies that failed their checksum.", statistics.CorruptBodyCount)
	out.addCounter("repaired_bodies_total", "Bodies restored from another replica or the other cluster.", statistics.RepairedBodyCount)
	out.addGauge("lost_bodies", "Corrupt bodies in the log of which no copy has been found.", float64(statistics.LostBodyCount))
	out.addCounter("snapshot_imported_bytes_total", "Body bytes copied to catch up a replica.", statistics.ImportedBodyBytes)
}

func collectTransport(out output, statistics transport.Statistics) {
	out.addCounter("transport_sent_frames_total", "Frames sent to other processes.", statistics.FramesSent)
	out.addCounter("transport_received_frames_total", "Frames received from other processes.", statistics.FramesReceived)
	out.addCounter("transport_sent_bytes_total", "Bytes sent to other processes.", statistics.BytesSent)
	out.addCounter("transport_received_bytes_total", "Bytes received from other processes.", statistics.BytesReceived)
	out.addCounter("transport_socket_writes_total", "Socket writes; one can carry many frames.", statistics.SocketWrites)
	out.addCounter("transport_unsent_requests_total", "Requests refused because the peer is down or the queue is full.", statistics.RequestsNotSent)
	out.addCounter("transport_relayed_requests_total", "Control requests sent through the witness.", statistics.RequestsRelayed)
	out.addCounter("transport_connection_failures_total", "Links to peers that went down.", statistics.ConnectionFailures)
}

func collectS3(out output, statistics s3.Statistics) {
	out.addGauge("s3_connections", "Open client connections.", float64(statistics.OpenConnections))
	out.addCounter("access_log_dropped_lines_total", "Access log lines lost to a slow or failing disk.", statistics.DroppedAccessLogLines)
	for _, operation := range statistics.Operations {
		out := out.withLabel("operation", operation.Name)
		for result, count := range map[string]uint64{
			"success": operation.Successes, "client_error": operation.ClientErrors, "refusal": operation.Refusals, "server_error": operation.ServerErrors,
		} {
			out.withLabel("result", result).addCounter("s3_requests_total", "S3 requests by result.", count)
		}
		if !operation.IsWrite {
			out.addCounter("s3_stale_reads_total", "Answers that may lack a change of the other cluster.", operation.StaleReads)
			out.addCounter("s3_stale_misses_total", "Answers of 404 that may lack a change of the other cluster.", operation.StaleMisses)
		}
		out.addCounter("s3_received_bytes_total", "Request body bytes.", operation.ReceivedBytes)
		out.addCounter("s3_sent_bytes_total", "Response body bytes.", operation.SentBytes)

		var total uint64
		buckets := make(map[float64]uint64, len(s3.LatencyBounds))
		for index, count := range operation.LatencyCounts {
			if total += count; index < len(s3.LatencyBounds) {
				buckets[s3.LatencyBounds[index].Seconds()] = total
			}
		}
		description := out.newDescriptor("s3_request_duration_seconds", "Time from the request to the start of the response.")
		out.metrics <- prometheus.MustNewConstHistogram(description, total, operation.LatencySum.Seconds(), buckets)
	}
}

func collectGateway(out output, statistics gateway.Statistics) {
	out.addGauge("gateway_pending_requests", "Requests that await a shard.", float64(statistics.PendingRequests))
	out.addCounter("gateway_overloads_total", "Requests refused by admission control.", statistics.Overloads)
	out.addCounter("gateway_unknown_outcomes_total", "Writes that may or may not have committed.", statistics.UnknownOutcomes)
	out.addCounter("gateway_retries_total", "Attempts that did not reach a working leader.", statistics.Retries)
}

func collectReplication(out output, statistics replication.Statistics) {
	out.addCounter("replication_sent_offers_total", "Offers sent to the other cluster.", statistics.OffersSent)
	out.addCounter("replication_received_offers_total", "Offers received from the other cluster.", statistics.OffersReceived)
	out.addCounter("replication_superseded_offers_total", "Received offers that needed no log write.", statistics.OffersSuperseded)
	out.addCounter("replication_built_packs_total", "Packs that the node wrote to the disks of the other cluster.", statistics.BuiltPacks)
	out.addCounter("replication_sent_body_bytes_total", "Body bytes sent to the other cluster.", statistics.BodyBytesSent)
	out.addCounter("replication_failures_total", "Failed attempts to ship an object's content.", statistics.ShippingFailures)
	out.addCounter("replication_pulls_total", "Objects requested from the other cluster ahead of its drain.", statistics.Pulls)
	out.addGauge("replication_retrying_objects", "Objects whose last attempt failed.", float64(statistics.RetryingObjects))
}

func collectLifecycle(out output, statistics maintenance.LifecycleStatistics) {
	out.addCounter("lifecycle_expiries_total", "Versions, delete markers and uploads that lifecycle rules have expired.", statistics.Expiries)
	out.addCounter("lifecycle_scans_total", "Completed lifecycle scans, each of one bucket in one shard.", statistics.CompletedScans)
}
