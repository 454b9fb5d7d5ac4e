// Thumbnails keeps a thumbnail of every public image of a bucket in a directory. It follows the
// bucket's change feed, so it also corrects what a drain overwrites, revokes or deletes.
//
//	epochstore bucket set photos --feed on
//	AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=... go run ./examples/thumbnails http://localhost:9000/photos output
//
// An event only names the key to read again. That read is anonymous, so a private image never gets a thumbnail.
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"image"
	_ "image/jpeg"
	"image/png"
	"io"
	"io/fs"
	"log"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/minio/minio-go/v7/pkg/signer"
)

const (
	thumbnailSize = 128
	maxImageBytes = 64 << 20
	maxPixelCount = 100 << 20
	maxNameLength = 255
	cursorName    = "cursor"
	extension     = ".png"
)

var httpClient = http.Client{Timeout: time.Minute}

type page struct {
	Cursor string
	Events []struct {
		Kind, Key string
		IsLatest  bool `json:"is_latest"`
	}
}

type service struct{ bucketURL, directory string }

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: thumbnails BUCKET_URL DIRECTORY")
	}
	s := service{bucketURL: os.Args[1], directory: os.Args[2]}
	if err := os.MkdirAll(s.directory, 0o755); err != nil {
		log.Fatal(err)
	}
	for {
		if err := s.processPage(); err != nil { // The cursor has not moved, so the page is repeated.
			log.Print(err)
			time.Sleep(time.Second)
		}
	}
}

func (s service) processPage() error {
	cursor, err := os.ReadFile(filepath.Join(s.directory, cursorName))
	query := "&wait=20&cursor=" + string(cursor)
	if errors.Is(err, fs.ErrNotExist) {
		query, err = "&start=inventory", nil
	}
	if err != nil {
		return err
	}
	changes, err := s.fetchPage(query)
	if err != nil {
		return err
	}
	for _, event := range changes.Events {
		switch {
		case event.Kind == "reconcile":
			return os.RemoveAll(filepath.Join(s.directory, cursorName))
		case event.Kind == "inventory-end": // An inventory does not name deleted keys, and the feed has those from now on.
			err = s.updateExisting("")
		case event.Kind == "purge":
			err = s.updateExisting(event.Key)
		case event.IsLatest:
			err = s.updateThumbnail(event.Key)
		}
		if err != nil {
			return err
		}
	}
	if changes.Cursor == "" {
		return errors.New("the bucket has no change feed")
	}
	return s.replaceFile(cursorName, []byte(changes.Cursor))
}

func (s service) fetchPage(query string) (changes page, err error) {
	request, err := http.NewRequest(http.MethodGet, s.bucketURL+"?changes"+query, nil)
	if err != nil {
		return changes, err
	}
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	status, body, err := sendRequest(signer.SignV4(*request, os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), "", cmp.Or(os.Getenv("AWS_REGION"), "us-east-1")))
	switch {
	case err != nil:
		return changes, err
	case status == http.StatusGone:
		return changes, errors.Join(errors.New("the cursor has expired"), os.RemoveAll(filepath.Join(s.directory, cursorName)))
	case status != http.StatusOK:
		return changes, fmt.Errorf("read the changes: status %d: %s", status, body)
	}
	return changes, json.Unmarshal(body, &changes)
}

// updateExisting updates the thumbnails whose keys start with prefix.
func (s service) updateExisting(prefix string) error {
	files, err := os.ReadDir(s.directory)
	for index := 0; index < len(files) && err == nil; index++ {
		escaped, isThumbnail := strings.CutSuffix(files[index].Name(), extension)
		if key, _ := url.QueryUnescape(escaped); isThumbnail && strings.HasPrefix(key, prefix) {
			err = s.updateThumbnail(key)
		}
	}
	return err
}

func (s service) updateThumbnail(key string) error {
	name := url.QueryEscape(key) + extension
	if len(name) > maxNameLength {
		log.Printf("key %q is too long for a file name", key)
		return nil
	}
	request, err := http.NewRequest(http.MethodGet, s.bucketURL+"/"+s3utils.EncodePath(key), nil)
	if err != nil {
		return err
	}
	status, body, err := sendRequest(request)
	if err != nil || status >= http.StatusInternalServerError {
		return cmp.Or(err, fmt.Errorf("read %q: status %d", key, status))
	}
	if thumbnail := makeThumbnail(body); status == http.StatusOK && thumbnail != nil {
		return s.replaceFile(name, thumbnail)
	}
	return os.RemoveAll(filepath.Join(s.directory, name))
}

func (s service) replaceFile(name string, content []byte) error {
	temporaryPath := filepath.Join(s.directory, "incomplete")
	if err := os.WriteFile(temporaryPath, content, 0o644); err != nil {
		return err
	}
	return os.Rename(temporaryPath, filepath.Join(s.directory, name))
}

func sendRequest(request *http.Request) (status int, body []byte, err error) {
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxImageBytes))
	return response.StatusCode, body, err
}

// makeThumbnail returns nil unless encoded is a JPEG or PNG image of a usual size.
func makeThumbnail(encoded []byte) []byte {
	if header, _, err := image.DecodeConfig(bytes.NewReader(encoded)); err != nil || header.Width*header.Height > maxPixelCount {
		return nil
	}
	source, _, err := image.Decode(bytes.NewReader(encoded))
	if err != nil {
		return nil
	}
	size := source.Bounds().Size()
	step := (max(size.X, size.Y, 1) + thumbnailSize - 1) / thumbnailSize
	thumbnail := image.NewRGBA(image.Rect(0, 0, max(1, size.X/step), max(1, size.Y/step)))
	for y := range thumbnail.Rect.Dy() {
		for x := range thumbnail.Rect.Dx() {
			thumbnail.Set(x, y, source.At(x*step, y*step))
		}
	}
	var output bytes.Buffer
	_ = png.Encode(&output, thumbnail) // It is not empty, and a Buffer never fails.
	return output.Bytes()
}
