package auth

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestSessionEndsWithItsLifetimeOrParentKeyAndCannotBeEdited(t *testing.T) {
	now, isRevoked := time.Unix(1_800_000_000, 0), false
	verifier := NewVerifier(func(id string) (Credential, error) {
		if isRevoked || id != "parent" {
			return Credential{}, s3error.New(s3error.InvalidAccessKeyID, "The key is unknown.")
		}
		return Credential{User: "ann", AccessKeyID: id, Secret: "secret"}, nil
	}, func() time.Time { return now })
	limit := require.Value(policy.ParseSession(`{"Statement":{"Effect":"Allow","Action":"s3:GetObject","Resource":"*"}}`))
	issued := require.Value(verifier.IssueSession(Identity{AccessKeyID: "parent"}, Session{Name: "phone", ExpiresAt: now.Add(time.Hour), Policy: limit}))
	expectCode := func(situation, token string, expected s3error.Code) {
		t.Helper()
		if _, _, err := verifier.resolveCredential(issued.AccessKeyID, token); s3error.GetCode(err) != expected {
			t.Errorf("a token %s returned %v, expected %s", situation, err, expected)
		}
	}
	for range 2 { // The second is cached.
		credential, session, err := verifier.resolveCredential(issued.AccessKeyID, issued.Token)
		if err != nil || credential != (Credential{User: "ann", AccessKeyID: "parent", Secret: issued.Secret}) || !session.Policy.Equal(limit) {
			t.Fatalf("the token resolves to %+v and %+v, with error %v", credential, session, err)
		}
	}
	content := string(require.Value(base64.RawURLEncoding.DecodeString(strings.TrimPrefix(issued.Token, tokenPrefix))))
	for _, edited := range []string{strings.TrimSuffix(content, limit.GetDocument()), strings.Replace(content, "18000", "19000", 1), "{"} {
		expectCode("with the content "+edited, tokenPrefix+base64.RawURLEncoding.EncodeToString([]byte(edited)), s3error.InvalidToken)
	}
	expectCode("that is omitted", "", s3error.InvalidAccessKeyID)
	isRevoked = true
	expectCode("of a revoked key", issued.Token, s3error.InvalidAccessKeyID)
	isRevoked, now = false, now.Add(time.Hour+time.Second)
	expectCode("after its lifetime", issued.Token, s3error.ExpiredToken)
}
