package testcluster

import (
	"io"
	"net/http"

	"github.com/epochstore/epochstore/internal/admin/console"
)

// FetchPage gets url with the console's password.
func (c *Cluster) FetchPage(url string) (statusCode int, body string) {
	request, err := http.NewRequestWithContext(c.NewContext(), http.MethodGet, url, nil)
	c.RequireNoError(err)
	request.SetBasicAuth(console.UserName, c.GetConfig().Console.Password)
	response, err := c.NewTransport().RoundTrip(request)
	c.RequireNoError(err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	c.RequireNoError(err)
	return response.StatusCode, string(content)
}
