package shard

import "github.com/epochstore/epochstore/internal/multiraft"

// ListCommandBodies describes the bodies with which an encoded command ends. data may be damaged.
func ListCommandBodies(data []byte) (bodies []multiraft.CommandBody) {
	command, trailer, err := DecodeCommand(data)
	if err != nil || len(trailer) == 0 {
		return nil
	}
	switch command := command.(type) {
	case *Write:
		if command.Record != nil {
			bodies = append(bodies, multiraft.CommandBody{Length: int64(len(trailer)), CRC: command.Record.Content.InlineCRC})
		}
	case *StageChunk:
		bodies = append(bodies, multiraft.CommandBody{Length: int64(len(trailer)), CRC: command.CRC})
	case *Merge:
		for _, offer := range command.Offers {
			if offer.HasBody {
				bodies = append(bodies, multiraft.CommandBody{Length: offer.Record.Content.Size, CRC: offer.Record.Content.InlineCRC})
			}
		}
	}
	return bodies
}
