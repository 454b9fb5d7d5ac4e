package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// No node stores a session. Its token holds its claims in plain text, and its access key ID and secret are HMACs of the token under
// the secret of the parent key. So a changed token has another secret, and every node that knows the parent key can verify a request.

const (
	securityTokenHeader = "x-amz-security-token" //nolint:gosec // The name of a header.
	tokenPrefix         = "v1."
	maxCachedSessions   = 4096

	serviceS3  = "s3"
	serviceSTS = "sts"
)

// Session describes temporary credentials. It is immutable.
type Session struct {
	Name      string
	ExpiresAt time.Time
	Policy    *policy.Policy // Nil if the session has all rights of its user.

	parentKeyID string
}

// sessionClaims is the content of a token.
type sessionClaims struct {
	ParentKeyID string `json:"key"`
	Name        string `json:"name"`
	ExpiresAt   int64  `json:"expires"` // In Unix seconds.
	Nonce       string `json:"nonce"`
}

// TemporaryCredentials are the result of IssueSession.
type TemporaryCredentials struct {
	AccessKeyID, Secret, Token string
}

// IssueSession returns credentials that act for the signer of an STS request until session.ExpiresAt.
func (v *Verifier) IssueSession(parent Identity, session Session) (TemporaryCredentials, error) {
	if parent.Session != nil {
		return TemporaryCredentials{}, s3error.New(s3error.AccessDenied, "Temporary credentials cannot issue others.")
	}
	credential, err := v.findCredential(parent.AccessKeyID)
	if err != nil {
		return TemporaryCredentials{}, err
	}
	claims, err := json.Marshal(sessionClaims{ParentKeyID: parent.AccessKeyID, Name: session.Name, ExpiresAt: session.ExpiresAt.Unix(), Nonce: rand.Text()})
	// The policy follows the claims, because its escaped form could have six times its size.
	token := tokenPrefix + base64.RawURLEncoding.EncodeToString([]byte(string(claims)+"\n"+session.Policy.GetDocument()))
	return deriveCredentials(credential.Secret, token), err
}

func deriveCredentials(parentSecret, token string) TemporaryCredentials {
	const secretSize, idSize = 30, 10
	mac := hmac.New(sha256.New, []byte("epochstore session\n"+parentSecret))
	mac.Write([]byte(token))
	digest := mac.Sum(nil)
	fingerprint := sha256.Sum256(digest)
	return TemporaryCredentials{
		AccessKeyID: "EPST" + base32.StdEncoding.EncodeToString(fingerprint[:idSize]),
		Secret:      base64.RawURLEncoding.EncodeToString(digest[:secretSize]),
		Token:       token,
	}
}

var errInvalidToken = s3error.New(s3error.InvalidToken, "The session token is malformed, or does not belong to the access key ID.")

// parseToken returns the session without its Policy, whose document it does not parse before the token is verified.
func parseToken(token string) (session *Session, document string, err error) {
	encoded, hasPrefix := strings.CutPrefix(token, tokenPrefix)
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	text, document, _ := strings.Cut(string(decoded), "\n")
	var claims sessionClaims
	if !hasPrefix || err != nil || json.Unmarshal([]byte(text), &claims) != nil {
		return nil, "", errInvalidToken
	}
	return &Session{Name: claims.Name, ExpiresAt: time.Unix(claims.ExpiresAt, 0), parentKeyID: claims.ParentKeyID}, document, nil
}

// resolveCredential returns the credential of a request, and its Session unless token is empty. The AccessKeyID of a session is that of its parent key.
func (v *Verifier) resolveCredential(accessKeyID, token string) (credential Credential, session *Session, err error) {
	if token == "" {
		credential, err = v.findCredential(accessKeyID)
		return credential, nil, err
	}
	session, isCached := v.sessions.getSession(token)
	var document string
	if !isCached {
		if session, document, err = parseToken(token); err != nil {
			return Credential{}, nil, err
		}
	}
	if credential, err = v.findCredential(session.parentKeyID); err != nil {
		return Credential{}, nil, err
	}
	derived := deriveCredentials(credential.Secret, token)
	if !hmac.Equal([]byte(derived.AccessKeyID), []byte(accessKeyID)) {
		return Credential{}, nil, errInvalidToken
	}
	if v.now().After(session.ExpiresAt) {
		return Credential{}, nil, s3error.New(s3error.ExpiredToken, "The session token expired at %s.", session.ExpiresAt.UTC().Format(time.RFC3339))
	}
	if document != "" {
		if session.Policy, err = policy.ParseSession(document); err != nil {
			return Credential{}, nil, errInvalidToken
		}
	}
	if !isCached {
		v.sessions.addSession(token, session)
	}
	credential.Secret = derived.Secret
	return credential, session, nil
}

// sessionCache saves the parsing of a token. It does not say that the token is still valid.
type sessionCache struct {
	mutex    sync.RWMutex
	sessions map[string]*Session
}

func (c *sessionCache) getSession(token string) (session *Session, isCached bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	session, isCached = c.sessions[token]
	return session, isCached
}

func (c *sessionCache) addSession(token string, session *Session) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sessions == nil || len(c.sessions) >= maxCachedSessions {
		c.sessions = map[string]*Session{}
	}
	c.sessions[strings.Clone(token)] = session
}

// IsForSTS reports whether the Authorization header of request is a Signature Version 4 for the Security Token Service.
func (r *Request) IsForSTS() bool {
	authorization := r.Headers.Get("authorization")
	return strings.HasPrefix(authorization, algorithmV4+" ") && strings.Contains(authorization, "/"+serviceSTS+"/aws4_request")
}

// AuthenticateSTS verifies the signature of a request for which IsForSTS is true. The signature always covers body.
func (v *Verifier) AuthenticateSTS(request *Request, body string) (Identity, error) {
	digest := sha256.Sum256([]byte(body))
	parameters := strings.TrimPrefix(request.Headers.Get("authorization"), algorithmV4+" ")
	return v.verifyHeaderV4(request, parameters, serviceSTS, hex.EncodeToString(digest[:]))
}
