package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:tuple Merge Offer

// Merge merges records from the other cluster, each in one atomic step. Merged
// changes are not marked dirty. Its result is one Outcome per offer.
type Merge struct {
	Epoch             object.Epoch // The sender's; it seals older epochs here too.
	Revision          uint64
	SenderIncarnation uint64
	// RestoreMissing accepts an offer for a missing record even if the offer is
	// at or below the stable version. Only an operator's repair sets it.
	RestoreMissing bool
	Offers         []Offer
}

// Offer is the whole record of one object.
type Offer struct {
	Key     object.Key
	Record  object.Record
	HasBody bool // The inline body follows the command, in the order of the offers.
}

// Outcome is the answer to an offer: OutcomeNeedContent, or else the offer is
// settled and the Outcome is the set of registers that later writes superseded.
type Outcome uint8

// OutcomeNeedContent means that the offered content wins but its bytes are
// absent. Nothing was merged.
const OutcomeNeedContent Outcome = 1 << object.RegisterCount

// GetSuperseded returns the offered registers that are older than the receiver's.
func (o Outcome) GetSuperseded() object.Registers { return object.Registers(o) & object.AllRegisters }

// Verdict is the effect that an offer would have.
//
//msgp:ignore Verdict
type Verdict struct {
	Outcome Outcome
	Changed object.Registers // If empty, the offer needs no log write.
}

// judgeOffer loads row, and decides the effect of offer. It also returns the record to merge the offer into.
func (m *Merge) judgeOffer(source view, row *recordRow, offer *Offer) (Verdict, object.Record, error) {
	err := row.load(source, offer.Key)
	if err != nil {
		return Verdict{}, object.Record{}, err
	}
	if !m.RestoreMissing {
		row.assumeTombstone(source.state.Stable)
	}
	local := row.Record
	verdict := Verdict{Outcome: Outcome(local.FindNewerRegisters(&offer.Record)), Changed: offer.Record.FindNewerRegisters(&local)}

	if content := &offer.Record.Content; verdict.Changed.Has(object.ContentRegister) && !content.Deleted {
		hasBytes := offer.HasBody || content.Size == 0
		if !content.IsInline() {
			hasBytes, err = areBlobsComplete(source.rows, content.Parts)
		}
		if !hasBytes {
			verdict = Verdict{Outcome: OutcomeNeedContent}
		}
	}
	return verdict, local, err
}

// JudgeOffer returns the effect that an offer of merge would have on the
// applied state. Registers only rise, so a register that it does not report as
// changed is settled for good, even on a replica that lags.
func (s *Shard) JudgeOffer(merge *Merge, offer *Offer) (Verdict, error) {
	verdict, _, err := merge.judgeOffer(s.getView(), new(recordRow), offer)
	return verdict, err
}

func (m *Merge) apply(tx *transaction) (any, error) {
	if m.SenderIncarnation < tx.state.Copy.PeerIncarnation {
		// The sender was retired while the offers were in flight. The copy to its
		// successor may have passed their keys, so that cluster would never get them.
		return slices.Repeat([]Outcome{OutcomeNeedContent}, len(m.Offers)), nil
	}
	tx.state.observe(m.Epoch, m.Revision)
	outcomes := make([]Outcome, len(m.Offers))
	for index := range m.Offers {
		var err error
		if outcomes[index], err = m.mergeOffer(tx, &m.Offers[index]); err != nil {
			return nil, err
		}
	}
	return outcomes, nil
}

func (m *Merge) mergeOffer(tx *transaction, offer *Offer) (Outcome, error) {
	// The sender reads its epoch and its records at different times, so a record
	// can be newer than Merge.Epoch. Versions issued here must exceed it.
	tx.state.observe(offer.Record.GetLatestVersion().Epoch, 0)

	content := &offer.Record.Content
	var body rowstore.Body
	if offer.HasBody {
		var err error
		if body, err = tx.takeBody(content.Size, content.InlineCRC); err != nil {
			return 0, err
		}
	}
	row := &tx.buffers.row
	verdict, local, err := m.judgeOffer(tx.getView(), row, offer)
	if err != nil || verdict.Changed == 0 {
		return verdict.Outcome, err
	}
	if verdict.Changed.Has(object.ContentRegister) {
		if _, err := tx.referenceBlobs(content.Parts); err != nil {
			return 0, err
		}
	}
	if err := tx.replaceRecord(row, new(object.Merge(local, offer.Record)), body); err != nil {
		return 0, err
	}
	return verdict.Outcome, tx.endCompletedUpload(offer.Key, content, false, 0)
}
