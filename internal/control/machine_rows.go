package control

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"

	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

const catalogKeyPrefix = "catalog/"

func makeCatalogKey(row *catalogRow) string {
	return fmt.Sprintf("%s%d/%s", catalogKeyPrefix, row.Kind, row.Name)
}

// setRow stores value as JSON.
func setRow(batch *rowstore.Batch, key string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode control row %q: %w", key, err)
	}
	batch.Set([]byte(key), encoded, rowstore.Body{})
	return nil
}

// scanRows decodes each row whose key starts with prefix, and passes it to visit.
func scanRows[Value any](table *rowstore.Table, prefix string, visit func(*Value) error) error {
	return scanEncodedRows(table, prefix, func(encoded []byte) error {
		value := new(Value)
		if err := json.Unmarshal(encoded, value); err != nil {
			return err
		}
		return visit(value)
	})
}

// scanEncodedRows is scanRows without the decoding. The argument of visit is valid during the call.
func scanEncodedRows(table *rowstore.Table, prefix string, visit func([]byte) error) error {
	iterator, err := table.NewIterator([]byte(prefix), []byte(prefix+"\xff"))
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if err := visit(iterator.Row().Value); err != nil {
			return errors.Join(fmt.Errorf("load control row %q: %w", iterator.Key(), err), iterator.Close())
		}
	}
	return iterator.Close()
}

// writeCatalogRows stores rows. The table holds no tombstones.
func writeCatalogRows(batch *rowstore.Batch, rows iter.Seq[*catalogRow]) error {
	for row := range rows {
		if row.isTombstone() {
			batch.Delete([]byte(makeCatalogKey(row)))
		} else if err := setRow(batch, makeCatalogKey(row), row); err != nil {
			return err
		}
	}
	return nil
}

func loadCatalogRows(table *rowstore.Table) (*Catalog, error) {
	loader := newCatalogLoader()
	scanError := scanEncodedRows(table, catalogKeyPrefix, func(encoded []byte) error {
		loader.addRow(bytes.Clone(encoded))
		return nil
	})
	catalog, err := loader.buildCatalog()
	if err := errors.Join(scanError, err); err != nil {
		return nil, fmt.Errorf("load the catalog's rows: %w", err)
	}
	return catalog, nil
}
