package s3

import (
	"runtime/debug"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

// fasthttp recovers from no panic of a callback, and one request must not stop the node.

// containPanic runs handle. If that panics, it answers 500 and closes the connection, whose state is then unknown.
func (s *Server) containPanic(http *fasthttp.RequestCtx, handle func()) (hasPanicked bool) {
	defer func() {
		cause := recover()
		if hasPanicked = cause != nil; !hasPanicked {
			return
		}
		s.options.Logger.Error("S3 request panicked", "cause", cause, "stack", string(debug.Stack()))
		var document s3xml.Writer
		document.Reset("Error")
		document.AddString("Code", string(s3error.InternalError))
		document.AddString("Message", "The request failed. The log of node "+s.options.Node.String()+" has the cause.")
		http.Response.Reset()
		http.SetStatusCode(fasthttp.StatusInternalServerError)
		http.SetContentType("application/xml")
		http.SetBody(document.Finish())
		http.SetConnectionClose()
		getConnection(http).hasUnreadBody.Store(true)
	}()
	handle()
	return false
}

// installHandlers sets every callback of server that reads a request.
func (s *Server) installHandlers(server *fasthttp.Server) {
	server.Handler = func(http *fasthttp.RequestCtx) {
		s.containPanic(http, func() { s.handleRequest(http) })
	}
	server.ErrorHandler = func(http *fasthttp.RequestCtx, cause error) {
		s.containPanic(http, func() { s.handleParseError(http, cause) })
	}
	server.ExpectHandler = func(http *fasthttp.RequestCtx) (status int) {
		if s.containPanic(http, func() { status = s.handleExpectation(http) }) {
			return fasthttp.StatusInternalServerError
		}
		return status
	}
}
