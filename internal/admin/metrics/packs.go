package metrics

import (
	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/pack/fragments"
	"github.com/epochstore/epochstore/internal/pack/packing"
	"github.com/epochstore/epochstore/internal/pack/packstore"
)

func collectDisks(out output, disks []disk.Status) {
	for _, d := range disks {
		out := out.withLabel("directory", d.Directory)
		out.addFlag("pack_disk_lost", "Whether the disk is missing or has failed.", d.State.IsLost())
		out.addFlag("pack_disk_writable", "Whether the disk accepts new fragments.", d.State.IsWritable())
		out.addGauge("pack_disk_size_bytes", "Size of the disk's file system.", float64(d.TotalBytes))
		out.addGauge("pack_disk_available_bytes", "Free space above the reserve.", float64(d.AvailableBytes))
		out.addGauge("pack_disk_sync_seconds", "Moving average of the time to sync a fragment.", d.SyncSeconds)
		out.addCounter("pack_disk_read_bytes_total", "Bytes read from fragments, the scrub included.", d.ReadBytes)
		out.addCounter("pack_disk_written_bytes_total", "Bytes written to fragments.", d.WrittenBytes)
		out.addCounter("pack_disk_damaged_fragments_total", "Fragments in which a read or the scrub found damage.", d.DamagedFragments)
		out.addGauge("pack_disk_scrub_progress_ratio", "Progress of the current scrub pass.", d.Scrub.Progress)
		if !d.Scrub.CompletedAt.IsZero() {
			out.addGauge("pack_disk_scrub_completed_timestamp_seconds", "End of the last whole scrub pass.", float64(d.Scrub.CompletedAt.Unix()))
		}
	}
}

func collectPackStore(out output, statistics packstore.Statistics) {
	out.addCounter("pack_writes_total", "Packs that the node encoded and wrote.", statistics.WrittenPacks)
	out.addCounter("pack_written_bytes_total", "Bytes of those packs, without parity.", statistics.WrittenBytes)
	out.addCounter("pack_stripes_total", "Stripes appended.", statistics.Stripes)
	out.addCounter("pack_striped_reads_total", "Reads of appendable packs.", statistics.StripedReads)
	out.addCounter("pack_striped_spans_total", "Fragment ranges that those cover.", statistics.StripedSpans)
	out.addCounter("pack_shared_bytes_total", "Bytes of their fragments that followers built from their own logs.", statistics.SharedBytes)
	out.addCounter("pack_incomplete_writes_total", "Packs written without the fragment of a slow or unreachable node.", statistics.IncompleteWrites)
	out.addCounter("pack_read_bytes_total", "Bytes that the node requested from packs.", statistics.ReadBytes)
	out.addCounter("pack_decoded_reads_total", "Ranges that were restored from other fragments.", statistics.DecodedReads)
	out.addCounter("pack_hedged_reads_total", "Ranges for which a delay made the node ask other fragments.", statistics.HedgedReads)
}

func collectPacking(out output, statistics packing.Statistics) {
	out.addCounter("pack_log_bytes_total", "Bytes of bodies that the node moved from the log into packs.", statistics.PackedBytes)
	out.addCounter("pack_rewritten_bytes_total", "Bytes of bodies that the node moved out of dead or small packs.", statistics.RewrittenBytes)
}

func collectPackMaintenance(out output, statistics fragments.Statistics) {
	out.addCounter("pack_repairs_total", "Packs whose lost or evacuating fragments the node replaced.", statistics.RepairedPacks)
	out.addCounter("pack_repaired_bytes_total", "Bytes of those packs, without parity.", statistics.RepairedBytes)
	out.addCounter("pack_reencodings_total", "Packs that the node gave a cheaper code.", statistics.ReencodedPacks)
	out.addCounter("pack_moved_fragments_total", "Fragments that the node moved to emptier disks.", statistics.MovedFragments)
	out.addCounter("pack_deleted_orphans_total", "Fragments that the node deleted because no shard needs them.", statistics.DeletedOrphans)
}

func collectShardPacks(out output, packs admin.ShardPacks) {
	out.addGauge("shard_packs", "Packs of the shard.", float64(packs.Totals.PackCount))
	out.addGauge("shard_pack_bytes", "Bytes of the bodies in those packs, live or dead.", float64(packs.Totals.BodyBytes))
	out.addGauge("shard_pack_live_bytes", "Bytes of the live bodies in those packs.", float64(packs.Totals.LiveBytes))
	out.addGauge("shard_unchecked_packs", "Packs from the other cluster that this one has yet to verify.", float64(packs.UncheckedCount))
	out.addGauge("shard_degraded_packs", "Packs with a missing, damaged or unreachable fragment.", float64(packs.Counts.DegradedPacks))
	out.addGauge("shard_critical_packs", "Degraded packs that cannot lose another fragment.", float64(packs.Counts.CriticalPacks))
	out.addGauge("shard_unreadable_packs", "Packs with too few fragments to be decoded.", float64(packs.Counts.UnreadablePacks))
}
