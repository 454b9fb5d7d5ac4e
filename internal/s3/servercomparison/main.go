// Command servercomparison measures the server CPU of a signed PUT on fasthttp
// and on net/http. Both verify the signature and payload and compute the MD5.
package main

import (
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/auth"
	"github.com/epochstore/epochstore/internal/s3client"
)

var (
	verifier = auth.NewVerifier(func(string) (auth.Credential, error) { return auth.Credential{User: "u", Secret: "s"}, nil }, time.Now)
	buffers  = sync.Pool{New: func() any { return new([1 << 20]byte) }}
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func servePut(request *auth.Request, target string, body io.Reader, size int64, addHeader func(name, value string)) {
	check(request.SetTarget(target))
	identity, err := verifier.Authenticate(request)
	check(err)
	var payload auth.Payload
	check(payload.Reset(request, &identity, body, size))
	buffer := buffers.Get().(*[1 << 20]byte)
	defer buffers.Put(buffer)
	count, _ := io.ReadFull(&payload, buffer[:])
	if int64(count) != size {
		log.Fatalf("read %d bytes, expected %d", count, size)
	}
	digest := md5.Sum(buffer[:count])
	addHeader("ETag", hex.EncodeToString(digest[:]))
	for _, name := range []string{"x-amz-request-id", "x-epochstore-role", "x-epochstore-cluster", "x-epochstore-epoch", "x-epochstore-undrained", "x-epochstore-version"} {
		addHeader(name, "value")
	}
}

func runServer(library string) {
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	check(err)
	if library == "net/http" {
		check(http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			request := auth.Request{Method: r.Method, Headers: make(auth.Fields, 0, 8).Add("host", r.Host)}
			for name, values := range r.Header {
				request.Headers = request.Headers.Add(strings.ToLower(name), values[0])
			}
			servePut(&request, r.RequestURI, r.Body, r.ContentLength, func(name, value string) { w.Header()[name] = []string{value} })
		})))
	}
	check((&fasthttp.Server{StreamRequestBody: true, ReadBufferSize: 16 << 10, Handler: func(c *fasthttp.RequestCtx) {
		request := auth.Request{Method: string(c.Method()), Headers: make(auth.Fields, 0, 8)}
		for name, value := range c.Request.Header.All() {
			request.Headers = request.Headers.Add(strings.ToLower(string(name)), string(value))
		}
		c.Response.Header.DisableNormalizing()
		servePut(&request, string(c.RequestURI()), c.RequestBodyStream(), int64(c.Request.Header.ContentLength()), c.Response.Header.Add)
	}}).Serve(listener))
}

func measureCPU(library string, size, requestsPerClient int) time.Duration {
	const clientCount = 64
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(err)
	defer listener.Close()
	file, err := listener.File()
	check(err)
	server := exec.Command(os.Args[0], library)
	server.ExtraFiles, server.Env, server.Stderr = []*os.File{file}, []string{"GOMAXPROCS=2"}, os.Stderr
	check(server.Start())
	client, err := s3client.New("http://"+listener.Addr().String(),
		s3client.Options{Credentials: s3client.Credentials{AccessKeyID: "k", SecretAccessKey: "s"}, Timeout: time.Minute})
	check(err)
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			request, response := s3client.Request{Method: "PUT", Bucket: "bucket", Key: "photos/1.jpg", Body: make([]byte, size)}, s3client.Response{}
			for range requestsPerClient {
				check(client.Do(&request, &response))
				check(response.CheckStatus())
			}
		})
	}
	clients.Wait()
	check(server.Process.Kill())
	_ = server.Wait() // It reports the kill.
	return (server.ProcessState.UserTime() + server.ProcessState.SystemTime()) / time.Duration(clientCount*requestsPerClient)
}

func main() {
	if len(os.Args) > 1 {
		runServer(os.Args[1])
	}
	for range 3 {
		for _, library := range []string{"fasthttp", "net/http"} {
			fmt.Println(library, "1 KiB:", measureCPU(library, 1<<10, 2000), "128 KiB:", measureCPU(library, 128<<10, 150))
		}
	}
}
