package policy

import "testing"

func TestSessionPolicyMatchesResourcesInAnyBucket(t *testing.T) {
	session, err := ParseSession(`{"Version":"2012-10-17","Statement":[
		{"Effect":"Allow","Action":"s3:*","Resource":["arn:aws:s3:::logs-*","arn:aws:s3:::photos/${aws:username}/*"]},
		{"Effect":"Allow","Action":"s3:ListAllMyBuckets","Resource":"*"},
		{"Effect":"Deny","Action":"s3:DeleteObject","Resource":"arn:aws:s3:::*/kept/*"}]}`)
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		request  Request
		expected Decision
	}{
		{Request{Action: GetObject, Bucket: "photos", Key: "ann/cat"}, Allow},
		{Request{Action: GetObject, Bucket: "photos", Key: "bob/cat"}, Undecided},
		{Request{Action: GetObject, Bucket: "photos2", Key: "ann/cat"}, Undecided},
		{Request{Action: ListBucket, Bucket: "photos", Key: "ann/"}, Undecided},
		{Request{Action: CreateBucket, Bucket: "logs-1"}, Allow},
		{Request{Action: CreateBucket, Bucket: "photos"}, Undecided},
		{Request{Action: ListAllMyBuckets}, Allow},
		{Request{Action: DeleteObject, Bucket: "logs-1", Key: "old"}, Allow},
		{Request{Action: DeleteObject, Bucket: "logs-1", Key: "kept/old"}, Deny},
		{Request{Action: DeleteObject, Bucket: "logs-1", Key: "k", IsPrefix: true}, Deny},
		{Request{Action: PutObject, Bucket: "photos", Key: "ann", IsPrefix: true}, Undecided},
	} {
		test.request.User, test.request.UserName = "id", "ann"
		if decision := session.EvaluateRequest(&test.request); decision != test.expected {
			t.Errorf("the decision for %+v is %d, expected %d", test.request, decision, test.expected)
		}
	}
}

func TestSessionPolicyRefusesWhatItCannotEnforce(t *testing.T) {
	for _, members := range []string{
		`"Resource":"*","Principal":"*"`,
		`"Resource":"photos/*"`,
		`"Resource":"*","Condition":{"StringEquals":{"s3:ExistingObjectTag/public":"yes"}}`,
	} {
		if _, err := ParseSession(`{"Statement":{"Effect":"Allow","Action":"s3:GetObject",` + members + `}}`); err == nil {
			t.Errorf("a statement with %s is accepted", members)
		}
	}
	if _, err := Parse(`{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:CreateBucket","Resource":"arn:aws:s3:::photos"}}`, "photos", nil); err == nil {
		t.Error("a bucket policy with s3:CreateBucket is accepted")
	}
}
