package s3

import (
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const publicAccessBlockRoot = "PublicAccessBlockConfiguration"

var publicAccessElements = []string{"BlockPublicAcls", "IgnorePublicAcls", "BlockPublicPolicy", "RestrictPublicBuckets"}

// listPublicAccessFlags returns the fields of block in the order of publicAccessElements.
func listPublicAccessFlags(block *control.PublicAccessBlock) []*bool {
	return []*bool{&block.BlocksACLs, &block.IgnoresACLs, &block.BlocksPolicy, &block.RestrictsBuckets}
}

func getPublicAccessBlock(r *request) error {
	if !r.bucket.PublicAccessBlock.IsConfigured {
		return s3error.New(s3error.NoSuchPublicAccessBlock, "The bucket has no public access block.")
	}
	xml := r.startXML(publicAccessBlockRoot)
	for index, flag := range listPublicAccessFlags(&r.bucket.PublicAccessBlock) {
		xml.AddBoolean(publicAccessElements[index], *flag)
	}
	return r.sendXML()
}

func putPublicAccessBlock(r *request) error {
	document, err := r.readRequiredDocument(publicAccessBlockRoot, s3xml.Schema{publicAccessBlockRoot: publicAccessElements}, maxSmallDocumentSize)
	if err != nil {
		return err
	}
	if err := checkRepetitions(document); err != nil {
		return err
	}
	block := control.PublicAccessBlock{IsConfigured: true}
	for index, flag := range listPublicAccessFlags(&block) {
		if *flag, err = parseBooleanElement(document, publicAccessElements[index]); err != nil {
			return err
		}
	}
	return r.setPublicAccessBlock(block)
}

func deletePublicAccessBlock(r *request) error {
	if err := r.setPublicAccessBlock(control.PublicAccessBlock{}); err != nil {
		return err
	}
	return r.sendNoContent()
}

func (r *request) setPublicAccessBlock(block control.PublicAccessBlock) error {
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	return r.server.control.SetPublicAccessBlock(r.makeChangeContext(), r.bucket.Bucket, block)
}
