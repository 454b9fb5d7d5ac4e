package s3

import (
	"net/netip"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/s3/auth"
)

func TestFindSourceAddress(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("192.0.2.0/30")}
	for _, test := range []struct {
		peer, forwardedFor string
		proxies            []netip.Prefix
		expected           string
	}{
		{"198.51.100.1", "", nil, ""},
		{"198.51.100.1", "", []netip.Prefix{}, "198.51.100.1"},
		{"198.51.100.1", "203.0.113.1", proxies, ""},
		{"192.0.2.1", "", proxies, "192.0.2.1"},
		{"192.0.2.1", "203.0.113.1,198.51.100.1", proxies, "198.51.100.1"},
		{"192.0.2.1", "203.0.113.1, ::ffff:198.51.100.1, 192.0.2.2", proxies, "198.51.100.1"},
		{"192.0.2.1", "203.0.113.1,unknown", proxies, ""},
	} {
		if actual := findSourceAddress(test.peer, test.forwardedFor, test.proxies); actual != parseAddress(test.expected) {
			t.Errorf("%+v: the address is %v", test, actual)
		}
	}
}

// prepareOwnerUpload returns a function that authorizes an upload to a bucket without a policy.
func prepareOwnerUpload(t testing.TB) func() {
	r := &request{identity: auth.Identity{User: "owner"}, key: "key", bucket: gateway.Bucket{Bucket: &control.Bucket{Owner: "owner"}}}
	return func() {
		r.resetGranted()
		if err := r.authorizeNewObject(r.Headers, gateway.Metadata{}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAuthorizationWithoutPolicyDoesNotAllocate(t *testing.T) {
	if count := testing.AllocsPerRun(10, prepareOwnerUpload(t)); count != 0 {
		t.Errorf("the allocation count is %v, expected 0", count)
	}
}

func BenchmarkAuthorizationWithoutPolicy(b *testing.B) {
	authorizeUpload := prepareOwnerUpload(b)
	for b.Loop() {
		authorizeUpload()
	}
}
