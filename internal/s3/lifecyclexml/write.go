package lifecyclexml

import (
	"github.com/epochstore/epochstore/internal/lifecycle"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
	"github.com/epochstore/epochstore/internal/s3/tagset"
)

// AddRules writes a Rule element for each of rules.
func AddRules(xml *s3xml.Writer, rules lifecycle.Rules) {
	for _, rule := range rules {
		xml.OpenElement("Rule")
		xml.AddString("ID", rule.ID)
		addFilter(xml, &rule.Filter, rule.Syntax)
		if rule.IsEnabled {
			xml.AddString("Status", "Enabled")
		} else {
			xml.AddString("Status", "Disabled")
		}
		addActions(xml, &rule)
		xml.CloseElement()
	}
}

func addActions(xml *s3xml.Writer, rule *lifecycle.Rule) {
	// A rule whose only action is ExpiredObjectDeleteMarker false still needs an element.
	if rule.HasExpiration() || rule.Syntax.KeepsLoneMarkers || rule.NoncurrentDays == 0 && rule.UploadDays == 0 {
		xml.OpenElement("Expiration")
		switch {
		case rule.Days != 0:
			xml.AddInteger("Days", int64(rule.Days))
		case rule.Date != 0:
			xml.AddTime("Date", rule.Date)
		default:
			xml.AddBoolean("ExpiredObjectDeleteMarker", rule.RemovesLoneMarkers)
		}
		xml.CloseElement()
	}
	if rule.NoncurrentDays != 0 {
		xml.OpenElement("NoncurrentVersionExpiration")
		xml.AddInteger("NoncurrentDays", int64(rule.NoncurrentDays))
		if rule.RetainedVersionCount != 0 {
			xml.AddInteger("NewerNoncurrentVersions", int64(rule.RetainedVersionCount))
		}
		xml.CloseElement()
	}
	if rule.UploadDays != 0 {
		xml.OpenElement("AbortIncompleteMultipartUpload")
		xml.AddInteger("DaysAfterInitiation", int64(rule.UploadDays))
		xml.CloseElement()
	}
}

func addFilter(xml *s3xml.Writer, filter *lifecycle.Filter, syntax lifecycle.Syntax) {
	if filter.IsBarePrefix {
		xml.AddString("Prefix", filter.Prefix)
		return
	}
	xml.OpenElement("Filter")
	defer xml.CloseElement()
	if filter.CountPredicates() > 1 || syntax.HasRedundantAnd {
		xml.OpenElement("And")
		defer xml.CloseElement()
	}
	if filter.Prefix != "" || syntax.HasRedundantPrefix || filter.CountPredicates() == 0 && !syntax.HasEmptyFilter {
		xml.AddString("Prefix", filter.Prefix)
	}
	tagset.AddElements(xml, filter.Tags)
	if filter.SizeGreaterThan != nil {
		xml.AddInteger("ObjectSizeGreaterThan", *filter.SizeGreaterThan)
	}
	if filter.SizeLessThan != nil {
		xml.AddInteger("ObjectSizeLessThan", *filter.SizeLessThan)
	}
}
