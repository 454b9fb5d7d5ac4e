package auth

// signatureCoverage says which parts of a request its verified signature covers. The zero value covers none.
type signatureCoverage struct {
	isV2          bool
	signedHeaders string // Of Signature Version 4, which also covers every query parameter.
}

// UsesVersion2 reports whether the request was authenticated by Signature Version 2.
func (i *Identity) UsesVersion2() bool { return i.coverage.isV2 }

// HasSignedParameter reports whether the signature covers the query parameter name, if the request has it.
func (i *Identity) HasSignedParameter(name string) bool {
	return i.coverage.signedHeaders != "" || (i.coverage.isV2 && isSubresourceV2(name))
}

// HasSignedHeader reports whether the header name is among the SignedHeaders of Signature Version 4.
func (i *Identity) HasSignedHeader(name string) bool {
	return containsName(i.coverage.signedHeaders, name)
}
