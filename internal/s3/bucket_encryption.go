package s3

import (
	"strings"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const (
	encryptionRootElement = "ServerSideEncryptionConfiguration"
	// The values of <EncryptionType>.
	blocksNothing      = "NONE"
	blocksCustomerKeys = "SSE-C"
)

var encryptionSchema = s3xml.Schema{
	encryptionRootElement:                {"Rule"},
	"Rule":                               {"ApplyServerSideEncryptionByDefault", "BucketKeyEnabled", "BlockedEncryptionTypes"},
	"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm", "KMSMasterKeyID"},
	"BlockedEncryptionTypes":             {"EncryptionType"},
}

// getBucketEncryption reports AES256 for every bucket of a deployment that encrypts at rest, as Amazon S3 does.
func getBucketEncryption(r *request) error {
	setting, isEncrypted := r.bucket.Encryption, r.server.control.GetConfiguration().IsEncrypted
	if !isEncrypted && setting == (control.BucketEncryption{}) {
		return s3error.New(s3error.NoSuchEncryptionConfiguration, "The bucket has no encryption configuration.")
	}
	xml := r.startXML(encryptionRootElement)
	xml.OpenElement("Rule")
	if isEncrypted {
		xml.OpenElement("ApplyServerSideEncryptionByDefault")
		xml.AddString("SSEAlgorithm", encryptionAlgorithm)
		xml.CloseElement()
	}
	xml.AddBoolean("BucketKeyEnabled", setting.HasBucketKey)
	if setting.BlocksCustomerKeys {
		xml.OpenElement("BlockedEncryptionTypes")
		xml.AddString("EncryptionType", blocksCustomerKeys)
		xml.CloseElement()
	}
	xml.CloseElement()
	return r.sendXML()
}

func putBucketEncryption(r *request) error {
	document, err := r.readRequiredDocument(encryptionRootElement, encryptionSchema, maxSmallDocumentSize)
	if err != nil {
		return err
	}
	if len(document.Children) != 1 || len(document.Children[0].Children) == 0 {
		return newMalformedXMLError("<%s> must have exactly one <Rule>, which is not empty", encryptionRootElement)
	}
	var setting control.BucketEncryption
	for _, element := range document.Children[0].Children {
		switch text := strings.TrimSpace(element.Text); element.Name {
		case "ApplyServerSideEncryptionByDefault":
			err = r.checkDefaultEncryption(&element)
		case "BlockedEncryptionTypes":
			setting.BlocksCustomerKeys, err = parseBlockedEncryptionTypes(&element)
		default:
			if setting.HasBucketKey = text == "true"; text != "true" && text != "false" {
				err = newMalformedXMLError("<BucketKeyEnabled> is %q; expected true or false", text)
			}
		}
		if err != nil {
			return err
		}
	}
	return r.setBucketEncryption(setting)
}

func (r *request) checkDefaultEncryption(element *s3xml.Element) error {
	switch algorithm := strings.TrimSpace(element.GetText("SSEAlgorithm")); {
	case strings.HasPrefix(algorithm, "aws:kms"):
		return errKMSNotImplemented
	case algorithm != encryptionAlgorithm:
		return newMalformedXMLError("<SSEAlgorithm> is %q; expected %s", algorithm, encryptionAlgorithm)
	case element.GetText("KMSMasterKeyID") != "":
		return s3error.New(s3error.InvalidArgument, "<KMSMasterKeyID> cannot be used with %s.", encryptionAlgorithm)
	case !r.server.control.GetConfiguration().IsEncrypted:
		return errNotEncryptedAtRest
	}
	return nil
}

func parseBlockedEncryptionTypes(element *s3xml.Element) (isBlocked bool, err error) {
	for _, child := range element.Children {
		name := strings.TrimSpace(child.Text)
		if name != blocksNothing && name != blocksCustomerKeys {
			return false, newMalformedXMLError("<EncryptionType> is %q; expected %s or %s", name, blocksNothing, blocksCustomerKeys)
		}
		isBlocked = isBlocked || name == blocksCustomerKeys
	}
	return isBlocked, nil
}

func deleteBucketEncryption(r *request) error {
	if err := r.setBucketEncryption(control.BucketEncryption{}); err != nil {
		return err
	}
	return r.sendNoContent()
}

func (r *request) setBucketEncryption(setting control.BucketEncryption) error {
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	return r.server.control.SetBucketEncryption(r.makeChangeContext(), r.bucket.Bucket, setting)
}
