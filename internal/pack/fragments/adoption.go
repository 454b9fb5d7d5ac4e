package fragments

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// unplacedFile is a fragment file that the layout of its pack does not contain.
type unplacedFile struct {
	id   pack.FragmentID
	disk topology.DiskID
	size int64 // Zero if unknown.
}

// placeIn adds the file to layout. It is unverified and may break the limits
// of the placement, so it is marked as damaged: it can be read, and a repair replaces it.
func (f unplacedFile) placeIn(layout *pack.Layout) {
	layout.Fragments = slices.Concat(layout.Fragments, make([]pack.Fragment, max(0, int(f.id.Index)+1-len(layout.Fragments))))
	layout.Fragments[f.id.Index] = pack.Fragment{Disk: f.disk, Reservation: f.id.Reservation, IsDamaged: true}
}

func precedesRestore(cluster *control.Cluster, id pack.FragmentID) bool {
	return shard.MakePackID(id.Pack.Shard, id.Reservation).Incarnation < uint64(cluster.Restores[id.Pack.Shard].Incarnation)
}

// measureEarlierFragments returns tableRequest.Sizes for ids.
func (c collector) measureEarlierFragments(ctx context.Context, ids []pack.FragmentID) (sizes map[int]int64, err error) {
	cluster, sizes := c.getCluster(), map[int]int64{}
	for index, id := range ids {
		if err == nil && precedesRestore(cluster, id) && !cluster.IsRestoring(id.Pack.Shard) {
			sizes[index], err = c.disk.GetFragmentSize(ctx, id)
		}
	}
	return sizes, err
}

// retainAfterRestore reports whether file must stay, because an entry that a restore has lost may have
// placed it. It stays until the disks of layout have confirmed every fragment. view must be older than layout.
func (w *worker) retainAfterRestore(ctx context.Context, view *packstore.View, layout *pack.Layout, file unplacedFile) (bool, error) {
	cluster := w.getCluster()
	switch {
	case cluster.IsRestoring(w.ID):
		return true, nil
	case !precedesRestore(cluster, file.id):
		return false, nil
	case view.ShouldAdopt(layout, file.id):
		file.placeIn(layout)
		return true, w.commitAdoption(ctx, *layout, layout.Revision)
	case file.id.Encoding != layout.Encoding && view.CountSpareFragments(layout) < 0:
		if adopted := w.forgotten.addFile(layout, file); adopted != nil {
			return true, w.commitAdoption(ctx, *adopted, layout.Revision)
		}
	}
	return !view.IsConfirmedComplete(layout, cluster.GetPackTableGeneration()), nil
}

func (w *worker) commitAdoption(ctx context.Context, layout pack.Layout, previousRevision uint64) (err error) {
	if layout.Revision, err = w.writer.Reserve(ctx); err != nil {
		return err
	}
	return w.Commit(ctx, &shard.ReplaceLayout{Layout: layout, PreviousRevision: previousRevision})
}

// forgottenEncodings collects, for packs that cannot be decoded, the files of their other encodings.
type forgottenEncodings struct {
	mutex   sync.Mutex
	layouts map[encodingID]*pack.Layout
}

type encodingID struct {
	packNumber uint64
	encoding   uint32
	cellSize   int64
}

// addFile returns the layout of the encoding of file once enough of its files are known to decode the pack of current.
func (f *forgottenEncodings) addFile(current *pack.Layout, file unplacedFile) *pack.Layout {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	id := encodingID{current.ID.Number, file.id.Encoding, file.size}
	layout := cmp.Or(f.layouts[id], packstore.InferLayout(current, id.encoding, id.cellSize))
	if layout == nil {
		return nil
	}
	file.placeIn(layout)
	if len(slices.DeleteFunc(slices.Clone(layout.Fragments), pack.Fragment.IsMissing)) >= int(layout.DataCount) {
		delete(f.layouts, id)
		return layout
	}
	if f.layouts == nil {
		f.layouts = map[encodingID]*pack.Layout{}
	}
	f.layouts[id] = layout
	return nil
}
