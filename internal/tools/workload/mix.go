package workload

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/tools/history"
)

// NewUploadPercent is the percentage of writes that upload a new key.
const NewUploadPercent = 42

// The cumulative percentages of writes: 50 uploads, 15 deletes, 20 tag or header
// edits and 15 ACL changes. The share of new keys makes the distinct objects of a
// backlog at least half of its changes.
const (
	newUploadLimit  = NewUploadPercent
	hotUploadLimit  = 50
	hotDeleteLimit  = 64
	coldDeleteLimit = 65
	tagEditLimit    = 75
	headerEditLimit = 85
)

const (
	writesPerRead  = 3
	maxRedrawCount = 16
)

// Partition is one load generator's share of the keys: those whose global number
// is Index modulo Count. All requests for a key thus come from one generator,
// which can check them on its own clock.
type Partition struct {
	Index, Count int
}

// GetGlobalKey converts a key number of the partition to one that is unique among all partitions.
func (p Partition) GetGlobalKey(key uint32) uint32 { return key*uint32(p.Count) + uint32(p.Index) }

// GetShare returns how many of the global numbers below total belong to the partition.
func (p Partition) GetShare(total int) int { return (total + p.Count - 1 - p.Index) / p.Count }

// MixOptions configures a Mix.
type MixOptions struct {
	Partition   Partition
	HotKeyCount int    // Over all partitions. The hot keys have the lowest numbers, by rank.
	NewKeyCount int    // Over all partitions. Further uploads of new keys overwrite these at random. Zero is no bound.
	FirstNewKey uint32 // In the partition's numbering.
	Seed        uint64
}

// Mix generates the archive's traffic: Zipf 0.99 over a hot set, plus new keys.
// Edits and most reads redraw hot keys that the client knows to be deleted, so
// that they are real changes and real reads, not NoSuchKey replies.
type Mix struct {
	options   MixOptions
	random    *rand.Rand
	zipf      zipfSampler
	isDeleted []atomic.Bool // By hot key.
	nextKey   uint32
	slotCount int
}

// NewMix returns a mix that assumes that every hot key exists.
func NewMix(options MixOptions) *Mix {
	return &Mix{
		options:   options,
		random:    rand.New(rand.NewPCG(options.Seed, uint64(options.Partition.Index))),
		zipf:      newZipfSampler(options.HotKeyCount),
		isDeleted: make([]atomic.Bool, options.Partition.GetShare(options.HotKeyCount)),
		nextKey:   options.FirstNewKey,
	}
}

// GetRequestRate returns the rate of Draw calls, with WritesAndReads, that yields writeRate writes over all partitions.
func GetRequestRate(writeRate float64) float64 {
	return writeRate * (writesPerRead + 1) / writesPerRead
}

// Selection is the part of the traffic that Draw yields.
type Selection uint8

// The selections.
const (
	WritesAndReads Selection = iota
	OnlyWrites
	OnlyReads
)

// Draw returns the next request of the global sequence, without a cluster, and
// whether it belongs to the partition. It is not safe for concurrent use.
func (m *Mix) Draw(selection Selection) (request Request, isOwned bool) {
	m.slotCount++
	request.Node = m.random.IntN(1 << 16)
	percent := m.random.IntN(100)
	switch {
	case selection == OnlyReads, selection == WritesAndReads && m.slotCount%(writesPerRead+1) == 0:
		request.Kind = history.Get
		request.Key, isOwned = m.drawHotKey(percent >= 10)
		return request, isOwned
	case percent < newUploadLimit:
		request.Kind, request.Key = history.Put, m.nextKey
		if isOwned = m.drawOwnership(); isOwned && m.hasReachedNewKeyCount() {
			request.Key = m.drawEarlierNewKey()
		} else if isOwned {
			m.nextKey++
		}
		return request, isOwned
	case percent < hotUploadLimit:
		request.Kind = history.Put
	case percent < hotDeleteLimit:
		request.Kind = history.Delete
	case percent < coldDeleteLimit:
		// After a failover, this deletes uploads of which the new primary has no record yet.
		request.Kind, request.Key = history.Delete, m.drawEarlierNewKey()
		return request, m.drawOwnership()
	case percent < tagEditLimit:
		request.Kind = history.PutTags
	case percent < headerEditLimit:
		request.Kind = history.ReplaceHeaders
	default:
		request.Kind = history.PutACL
	}
	request.Key, isOwned = m.drawHotKey(request.Kind.IsEdit())
	if isOwned && !request.Kind.IsEdit() {
		m.isDeleted[request.Key].Store(request.Kind.IsDelete())
	}
	return request, isOwned
}

func (m *Mix) hasReachedNewKeyCount() bool {
	return m.options.NewKeyCount > 0 && int(m.nextKey-m.options.FirstNewKey) >= m.options.Partition.GetShare(m.options.NewKeyCount)
}

func (m *Mix) drawEarlierNewKey() uint32 {
	return m.options.FirstNewKey + m.random.Uint32N(max(1, m.nextKey-m.options.FirstNewKey))
}

func (m *Mix) drawOwnership() bool { return m.random.IntN(m.options.Partition.Count) == 0 }

func (m *Mix) drawHotKey(mustExist bool) (key uint32, isOwned bool) {
	partition := m.options.Partition
	rank := m.zipf.getRank(m.random.Float64())
	if rank%partition.Count != partition.Index {
		return 0, false
	}
	key = uint32(rank / partition.Count)
	for attempt := 0; mustExist && m.isDeleted[key].Load() && attempt < maxRedrawCount*partition.Count; attempt++ {
		if rank := m.zipf.getRank(m.random.Float64()); rank%partition.Count == partition.Index {
			key = uint32(rank / partition.Count)
		}
	}
	return key, true
}

// ObserveReply learns from a reply that a hot key is deleted. It is safe for concurrent use.
func (m *Mix) ObserveReply(operation *history.Operation) {
	if operation.Outcome == history.NotFound && int(operation.Key) < len(m.isDeleted) {
		m.isDeleted[operation.Key].Store(true)
	}
}

// ResetDeletes assumes again that every hot key exists, as on a cluster that has none of the backlog.
func (m *Mix) ResetDeletes() {
	for index := range m.isDeleted {
		m.isDeleted[index].Store(false)
	}
}
