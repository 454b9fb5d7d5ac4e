package workload

import (
	"net/http"

	"github.com/epochstore/epochstore/internal/tools/history"
)

func (c *versionClient) tagVersion(key int, id string) *history.Operation {
	tag := history.Value(c.driver.lastWrite.Add(1))
	c.beginVersionRequest(http.MethodPut, key, "tagging=", id)
	c.setXMLBody("<Tagging><TagSet><Tag><Key>write</Key><Value>", formatValue(tag), "</Value></Tag></TagSet></Tagging>")
	return c.sendEdit(key, id, history.VersionEdit{Register: history.TagsIndex, Value: tag, IsNamed: id != ""})
}

func (c *versionClient) setVersionACL(key int, id string, acl history.Value) *history.Operation {
	c.beginVersionRequest(http.MethodPut, key, "acl=", id)
	c.addHeader("x-amz-acl", cannedACLs[acl])
	return c.sendEdit(key, id, history.VersionEdit{Register: history.ACLIndex, Value: acl, IsNamed: id != ""})
}

func (c *versionClient) sendEdit(key int, id string, edit history.VersionEdit) *history.Operation {
	reply := c.sendWithClient(c.client, key, func(reply *history.Operation) bool { return c.keys[key].MayRefuseEdit(reply, id, edit) })
	edit.FoundID = c.getVersionID()
	c.keys[key].RecordEdit(reply, edit)
	return reply
}

// sendAnonymousRead sends an unsigned GET to the node of c.client.
func (c *versionClient) sendAnonymousRead(key int, id string) *history.Operation {
	c.beginVersionRequest(http.MethodGet, key, "", id)
	return c.sendWithClient(c.anonymousClients[c.client], key, nil)
}

func (c *versionClient) readAnonymously(key int, id string) *history.Operation {
	reply := c.sendAnonymousRead(key, id)
	if reply.Outcome == history.Succeeded {
		read := history.ObjectVersion{ID: c.getVersionID(), ETag: formatETag(c.response.Body)}
		c.addViolation(key, c.keys[key].CheckRead(reply, id, []history.ObjectVersion{read}))
		c.addViolation(key, c.keys[key].CheckValue(reply, read, history.ACLIndex, history.PublicACL))
	}
	return reply
}

// checkFinalValues checks the tag of a listed version and whether it is public. It reports whether both reads were answered.
func (c *versionClient) checkFinalValues(key int, version history.ObjectVersion) bool {
	acl, reply := history.PrivateACL, c.sendAnonymousRead(key, version.ID)
	if reply.Outcome == history.Succeeded {
		acl = history.PublicACL
	}
	// This read also shows that the version had not expired before the anonymous one.
	c.beginVersionRequest(http.MethodGet, key, "tagging=", version.ID)
	if !reply.Outcome.IsAnswer() || c.sendPrepared(key).Outcome != history.Succeeded {
		return false
	}
	reply.Kind, reply.IsFinal = history.GetTags, true
	c.decodeValues(reply)
	c.addViolation(key, c.keys[key].CheckValue(reply, version, history.TagsIndex, reply.Values[history.TagsIndex]))
	c.addViolation(key, c.keys[key].CheckValue(reply, version, history.ACLIndex, acl))
	return true
}
