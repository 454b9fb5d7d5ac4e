package console

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/object"
)

// listedKeyCount bounds the list of superseded keys.
const listedKeyCount = 100

var errInvalidParameter = errors.New("invalid parameter")

func addAPIRoutes(routes *http.ServeMux, client *admin.Client) {
	routes.Handle("GET /api/status", newJSONHandler(func(request *http.Request) (any, error) {
		return client.GetStatus(request.Context())
	}))
	routes.Handle("GET /api/history", newJSONHandler(func(request *http.Request) (any, error) {
		text := request.URL.Query().Get("seconds")
		seconds, err := strconv.ParseUint(text, 10, 31)
		if err != nil {
			return nil, fmt.Errorf("%w: seconds is %q, expected a non-negative integer", errInvalidParameter, text)
		}
		return client.GetHistory(request.Context(), time.Duration(seconds)*time.Second)
	}))
	routes.Handle("GET /api/drains/{epoch}", newJSONHandler(func(request *http.Request) (any, error) {
		epoch, err := parseEpoch(request)
		if err != nil {
			return nil, err
		}
		return client.GetDrainReport(request.Context(), epoch, listedKeyCount)
	}))
	routes.Handle("GET /api/drains/{epoch}/object", newJSONHandler(func(request *http.Request) (any, error) {
		epoch, err := parseEpoch(request)
		if err != nil {
			return nil, err
		}
		path := request.URL.Query().Get("path")
		bucket, key, _ := strings.Cut(path, "/")
		if bucket == "" || key == "" {
			return nil, fmt.Errorf("%w: path is %q, expected BUCKET/KEY", errInvalidParameter, path)
		}
		return client.LookUpDrainedObject(request.Context(), epoch, bucket, key)
	}))
}

func parseEpoch(request *http.Request) (object.Epoch, error) {
	text := request.PathValue("epoch")
	epoch, err := strconv.ParseUint(text, 10, 32)
	if err != nil || epoch == 0 {
		return 0, fmt.Errorf("%w: epoch is %q, expected a positive integer", errInvalidParameter, text)
	}
	return object.Epoch(epoch), nil
}

func newJSONHandler(getOutput func(*http.Request) (any, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		switch output, err := getOutput(request); {
		case errors.Is(err, errInvalidParameter):
			http.Error(response, err.Error(), http.StatusBadRequest)
		case err != nil:
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		default:
			response.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(response).Encode(output) // It fails only if the client has gone.
		}
	}
}
