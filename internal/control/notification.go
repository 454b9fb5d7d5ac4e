package control

import (
	"cmp"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/notification"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/release"
)

const (
	maxNotificationTargetCount = 64
	maxTargetSize              = 4 << 10
	targetRegisterPrefix       = "notification-target/"
)

var (
	targetNamePattern  = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)
	natsSubjectPattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*$`)
)

// NotificationTarget is an address to which buckets can push events. Only an operator sets it. It has either a WebhookURL or NATSURLs.
type NotificationTarget struct {
	WebhookURL  string `json:"webhook_url,omitempty"`
	NATSURLs    string `json:"nats_urls,omitempty"` // Separated by commas.
	NATSSubject string `json:"nats_subject,omitempty"`
	// EncryptedToken is empty if the target needs no token.
	EncryptedToken  []byte    `json:"encrypted_token,omitempty"`
	EncryptionKeyID pki.KeyID `json:"encryption_key_id,omitempty"`
}

// SetToken stores token for the target called name.
func (t *NotificationTarget) SetToken(name, token string, encryptionKey *pki.EncryptionKey) {
	t.EncryptedToken, t.EncryptionKeyID = encryptionKey.Encrypt(targetRegisterPrefix+name, token), encryptionKey.ID
}

// DecryptToken reverses SetToken. It returns "" if the target has no token.
func (t *NotificationTarget) DecryptToken(name string, secretsKey *pki.SecretsKey) (string, error) {
	if len(t.EncryptedToken) == 0 {
		return "", nil
	}
	return secretsKey.Decrypt(t.EncryptionKeyID, targetRegisterPrefix+name, t.EncryptedToken)
}

func (t *NotificationTarget) validate() error {
	addresses, schemes := []string{t.WebhookURL}, []string{"http", "https"}
	switch {
	case (t.WebhookURL == "") == (t.NATSURLs == ""):
		return newInvalidError("a notification target needs either the URL of a webhook or that of a NATS server")
	case len(t.WebhookURL)+len(t.NATSURLs)+len(t.NATSSubject)+len(t.EncryptedToken) > maxTargetSize:
		return newInvalidError("the URL, subject and token of a notification target exceed %d bytes", maxTargetSize)
	case t.WebhookURL != "" && t.NATSSubject != "":
		return newInvalidError("a webhook has no subject")
	case t.NATSURLs != "" && !natsSubjectPattern.MatchString(t.NATSSubject):
		return newInvalidError("subject %q is not a sequence of words that are separated by dots", t.NATSSubject)
	case t.NATSURLs != "":
		addresses, schemes = strings.Split(t.NATSURLs, ","), []string{"nats", "tls"}
	}
	for _, address := range addresses { // The errors do not quote it, because it may hold a password.
		if parsed, err := url.Parse(address); err != nil || parsed.Hostname() == "" || !slices.Contains(schemes, parsed.Scheme) {
			return newInvalidError("the URL needs a host and the scheme %s", strings.Join(schemes, " or "))
		} else if parsed.User != nil {
			return newInvalidError("the URL must not have a user or a password, because it is not encrypted; use a token")
		}
	}
	return nil
}

// SetNotificationTarget adds or replaces a target, or removes it if Target is nil. The rules that name a removed target deliver nothing.
type SetNotificationTarget struct {
	Name         string
	Target       *NotificationTarget
	SecretsKeyID string // Of the key that has encrypted the token.
}

// GetClusterVersion implements release.VersionedCommand.
func (SetNotificationTarget) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (s SetNotificationTarget) apply(c *Configuration, _ time.Time) error {
	switch exists := c.NotificationTargets[s.Name] != nil; {
	case s.Target == nil && !exists:
		return newInvalidError("notification target %q does not exist", s.Name)
	case s.Target == nil:
	case !targetNamePattern.MatchString(s.Name):
		return newInvalidError("the name %q must have 1 to 63 lower-case letters, digits, hyphens or underscores", s.Name)
	case !exists && len(c.NotificationTargets) >= maxNotificationTargetCount:
		return newInvalidError("there are already %d notification targets", maxNotificationTargetCount)
	case len(s.Target.EncryptedToken) > 0 && s.SecretsKeyID != c.SecretsKeyID:
		return newSecretsKeyError(s.SecretsKeyID, c)
	case len(s.Target.EncryptedToken) > 0 && s.Target.EncryptionKeyID != c.EncryptionKeyID:
		return c.checkEncryptionKey(s.Target.EncryptionKeyID)
	default:
		if err := s.Target.validate(); err != nil {
			return err
		}
	}
	c.recordChange(RegisterName(targetRegisterPrefix + s.Name))
	c.storeNotificationTarget(s.Name, s.Target)
	return nil
}

func (s SetNotificationTarget) isOutdated(c *Configuration, origin Origin) bool {
	return c.ChangeRevisions[RegisterName(targetRegisterPrefix+s.Name)] > origin.Revision
}

func (c *Configuration) storeNotificationTarget(name string, target *NotificationTarget) {
	if c.NotificationTargets == nil {
		c.NotificationTargets = map[string]*NotificationTarget{}
	}
	if c.NotificationTargets[name] = target; target == nil {
		delete(c.NotificationTargets, name)
	}
}

// mergeNotificationTargets takes each addition, replacement and removal that replaced has made later than c.
func (c *Configuration) mergeNotificationTargets(replaced *Configuration) {
	for register := range replaced.ChangeRevisions {
		if name, isTarget := strings.CutPrefix(string(register), targetRegisterPrefix); isTarget && c.takeRegister(replaced, register) {
			c.storeNotificationTarget(name, replaced.NotificationTargets[name])
		}
	}
}

// SetBucketNotifications replaces a bucket's notification rules. Unless they are empty, it enables the bucket's feed.
type SetBucketNotifications struct {
	Bucket BucketReference
	Rules  notification.Rules
}

// GetClusterVersion implements release.VersionedCommand.
func (s SetBucketNotifications) GetClusterVersion() release.ClusterVersion {
	if slices.ContainsFunc(s.Rules, func(rule notification.Rule) bool { return rule.StatedPrefix != "" || rule.StatedSuffix != "" }) {
		return release.VersionRecoveryRules
	}
	return release.VersionSettledKeys
}

func (s SetBucketNotifications) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(s.Bucket, func(bucket *Bucket) {
		rules, revision := slices.Clone(s.Rules), c.getSettingRevision()
		start := notification.Start{Revision: revision, Epoch: c.Epoch, HasUndrainedEpoch: c.HasUndrainedEpoch()}
		for index := range rules {
			rules[index].Start = cmp.Or(bucket.Notifications.FindStart(rules[index].Target), start)
		}
		if bucket.Notifications, bucket.Revisions.Notifications = rules, revision; len(rules) > 0 {
			bucket.setFeed(true, revision)
		}
	})
}

func (s SetBucketNotifications) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}
