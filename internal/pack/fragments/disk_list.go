package fragments

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/control"
)

// registerDisks adds the new disks of the whole cluster to the control group's list, in one command.
func (s *Service) registerDisks(ctx context.Context) error {
	configuration := s.options.Control.GetConfiguration()
	var command control.RegisterDisks
	for id, directory := range s.options.Packs.GetView().ListDisks() {
		if listed := configuration.FindDisk(id); listed == nil || listed.Directory != directory {
			command.Disks = append(command.Disks, control.Disk{ID: id, Directory: directory})
		}
	}
	if len(command.Disks) == 0 {
		return nil
	}
	return s.submitCommand(ctx, command)
}

// submitCommand ignores the failures after which the next run of a task plans anew.
func (s *Service) submitCommand(ctx context.Context, command control.Command) error {
	_, err := s.options.Control.Submit(ctx, command)
	if errors.Is(err, control.ErrUnavailable) || errors.Is(err, control.ErrOutcomeUnknown) || errors.Is(err, control.ErrConflict) {
		return nil
	}
	return err
}
