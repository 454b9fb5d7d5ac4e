package s3

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net/url"
	"strings"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/bucket/notification"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const maxNotificationIDLength = 255

var notificationSchema = s3xml.Schema{
	"NotificationConfiguration":  {"QueueConfiguration", "TopicConfiguration", "CloudFunctionConfiguration", "EventBridgeConfiguration"},
	"QueueConfiguration":         {"Id", "Queue", "Event", "Filter"},
	"TopicConfiguration":         {"Id", "Topic", "Event", "Filter"},
	"CloudFunctionConfiguration": {"Id", "CloudFunction", "Event", "Filter"},
	"Filter":                     {"S3Key"},
	"S3Key":                      {"FilterRule"},
	"FilterRule":                 {"Name", "Value"},
}

func getBucketNotification(r *request) error {
	xml := r.startXML("NotificationConfiguration")
	for _, rule := range r.bucket.Notifications {
		destination := "Queue"
		if rule.IsTopic {
			destination = "Topic"
		}
		xml.OpenElement(destination + "Configuration")
		xml.AddString("Id", rule.ID)
		xml.AddString(destination, notification.FormatARN(rule.Target))
		for _, event := range rule.Events {
			xml.AddString("Event", event)
		}
		if rule.Prefix+rule.Suffix != "" {
			xml.OpenElement("Filter")
			xml.OpenElement("S3Key")
			addFilterRule(xml, "Prefix", cmp.Or(rule.StatedPrefix, notification.EncodeKey(rule.Prefix)))
			addFilterRule(xml, "Suffix", cmp.Or(rule.StatedSuffix, notification.EncodeKey(rule.Suffix)))
			xml.CloseElement()
			xml.CloseElement()
		}
		xml.CloseElement()
	}
	return r.sendXML()
}

func addFilterRule(xml *s3xml.Writer, name, value string) {
	if value != "" {
		xml.OpenElement("FilterRule")
		xml.AddString("Name", name)
		xml.AddString("Value", value)
		xml.CloseElement()
	}
}

func putBucketNotification(r *request) error {
	document, err := r.readRequiredDocument("NotificationConfiguration", notificationSchema, maxSmallDocumentSize)
	if err != nil {
		return err
	}
	var rules notification.Rules
	for index := range document.Children {
		rule, err := parseNotificationRule(&document.Children[index])
		if err != nil {
			return err
		}
		if r.server.control.GetConfiguration().ClusterVersion < release.VersionRecoveryRules {
			rule.StatedPrefix, rule.StatedSuffix = "", ""
		}
		rules = append(rules, rule)
	}
	if err := rules.Validate(); err != nil {
		return s3error.New(s3error.InvalidArgument, "%s", r.describeError(err))
	}
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	if err := r.validateDestinations(rules); err != nil {
		return err
	}
	if err := r.server.control.SetBucketNotifications(r.makeChangeContext(), r.bucket.Bucket, rules); err != nil || len(rules) == 0 {
		return err
	}
	if err := r.server.gateway.StartFeed(r.server.ctx, r.bucketName); err != nil {
		return fmt.Errorf("%w: the rules are stored, but some shard may not apply them yet: %s", gateway.ErrOutcomeUnknown, err.Error())
	}
	return nil
}

// validateDestinations requires each target to exist, and each new one to acknowledge a test event.
func (r *request) validateDestinations(rules notification.Rules) error {
	configuration, err := r.server.gateway.RefreshCatalog(r.server.ctx)
	if err != nil {
		return err
	}
	for _, target := range rules.ListTargets() {
		if configuration.NotificationTargets[target] == nil {
			return s3error.New(s3error.InvalidArgument, "The destination %s does not exist. An operator adds the targets.", notification.FormatARN(target))
		}
		if r.bucket.Notifications.FindStart(target).Revision != 0 || strings.EqualFold(r.Headers.Get("x-amz-skip-destination-validation"), "true") {
			continue
		}
		if err := r.server.options.SendTestEvent(r.server.ctx, target, r.bucketName); err != nil { // It may name the target's address.
			r.server.options.Logger.Warn("a notification target refused a test event", "target", target, "bucket", r.bucketName, "error", err)
			return s3error.New(s3error.InvalidArgument, "The destination %s did not accept a test event. The log of node %s has the cause.", notification.FormatARN(target), r.server.options.Node)
		}
	}
	return nil
}

func parseNotificationRule(element *s3xml.Element) (rule notification.Rule, err error) {
	destination := strings.TrimSuffix(element.Name, "Configuration")
	if destination != "Queue" && destination != "Topic" {
		return rule, newNotImplementedError("<%s>", element.Name)
	}
	if err := checkRepetitions(element, "Event"); err != nil {
		return rule, err
	}
	if rule.ID, rule.IsTopic = cmp.Or(element.GetText("Id"), rand.Text()), destination == "Topic"; len(rule.ID) > maxNotificationIDLength {
		return rule, s3error.New(s3error.InvalidArgument, "An Id has %d bytes; the limit is %d.", len(rule.ID), maxNotificationIDLength)
	}
	if rule.Target, err = notification.ParseARN(element.GetText(destination)); err != nil {
		return rule, s3error.New(s3error.InvalidArgument, "Rule %q is invalid: %v.", rule.ID, err)
	}
	for _, child := range element.Children {
		if child.Name == "Event" {
			rule.Events = append(rule.Events, child.Text)
		}
	}
	if filter := element.FindChild("Filter"); filter != nil {
		return rule, parseNotificationFilter(filter, &rule)
	}
	return rule, nil
}

func parseNotificationFilter(filter *s3xml.Element, rule *notification.Rule) error {
	unset := map[string]*string{"prefix": &rule.Prefix, "suffix": &rule.Suffix}
	stated := map[string]*string{"prefix": &rule.StatedPrefix, "suffix": &rule.StatedSuffix}
	for _, keyFilter := range filter.Children {
		for _, element := range keyFilter.Children {
			name := strings.ToLower(element.GetText("Name"))
			value, err := url.QueryUnescape(element.GetText("Value"))
			if unset[name] == nil || err != nil || len(value) > MaxKeyLength || !utf8.ValidString(value) {
				return s3error.New(s3error.InvalidArgument, "The filter of rule %q may have one prefix and one suffix, each URL-encoded and of at most %d bytes.", rule.ID, MaxKeyLength)
			}
			*unset[name], unset[name] = value, nil
			if text := element.GetText("Value"); text != notification.EncodeKey(value) {
				*stated[name] = text
			}
		}
	}
	return nil
}
