//go:build interop

package monitoring

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/chromedp/chromedp"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const desktopWidth, phoneWidth = 1360, 390

var screenshotDirectory = flag.String("screenshot-directory", "", "save a picture of each console whose layout is checked")

// consoleTab is the console of one node in Chromium.
type consoleTab struct {
	*fixture
	node topology.NodeID
	ctx  context.Context
}

func (f *fixture) openConsole(node topology.NodeID) *consoleTab {
	f.t.Helper()
	var log strings.Builder
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath("chromium"), chromedp.Flag("hide-scrollbars", true), chromedp.CombinedOutput(&log)}
	for _, argument := range testcluster.NewBrowserCommand(f.t.Context(), f.t).Args[1:] {
		if name, value, hasValue := strings.Cut(strings.TrimPrefix(argument, "--"), "="); hasValue {
			options = append(options, chromedp.Flag(name, value))
		} else {
			options = append(options, chromedp.Flag(name, true))
		}
	}
	allocator, cancelAllocator := chromedp.NewExecAllocator(context.WithoutCancel(f.t.Context()), options...)
	ctx, _ := chromedp.NewContext(allocator)
	f.t.Cleanup(func() {
		_ = chromedp.Cancel(ctx) // A browser that has crashed has already failed the test.
		cancelAllocator()
		if strings.Contains(log.String(), ":CONSOLE") {
			f.t.Errorf("the page logged a message:\n%s", &log)
		}
	})
	tab := &consoleTab{fixture: f, node: node, ctx: ctx}
	tab.runActions(chromedp.EmulateViewport(desktopWidth, 800), chromedp.Navigate(f.getAdminURL(node, "/").String()))
	tab.waitForText("Cluster a")
	return tab
}

func (c *consoleTab) runActions(actions ...chromedp.Action[chromedp.Void]) {
	c.t.Helper()
	c.RequireNoError(chromedp.Do(c.ctx, actions...))
}

func evaluateScript[Result any](c *consoleTab, script string) Result {
	c.t.Helper()
	result, err := chromedp.Run(c.ctx, chromedp.Evaluate[Result](script))
	c.RequireNoError(err)
	return result
}

// readText returns the visible text with single spaces.
func (c *consoleTab) readText() string {
	return collapseSpaces(evaluateScript[string](c, "document.body.innerText"))
}

func containsAll(text string, parts []string) bool {
	return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(text, part) })
}

func (c *consoleTab) waitForText(expected ...string) (text string) {
	c.t.Helper()
	defer func() {
		if c.t.Failed() {
			c.t.Logf("the console of %s shows: %s", c.node, text)
		}
	}()
	c.WaitUntil(fmt.Sprintf("the console of %s shows %q", c.node, expected), func() bool {
		text = c.readText()
		return containsAll(text, expected)
	})
	return text
}

func (c *consoleTab) waitForRefresh() {
	c.t.Helper()
	const script = `document.getElementById("backlog-chart").textContent` // Its axis ends at the latest sample.
	previous := evaluateScript[string](c, script)
	c.WaitUntil("the console has refreshed", func() bool { return evaluateScript[string](c, script) != previous })
}

// checkLayout requires that nothing is off screen, on a phone or on a desktop.
func (c *consoleTab) checkLayout(name string) {
	c.t.Helper()
	for _, width := range []int64{phoneWidth, desktopWidth} {
		c.runActions(chromedp.EmulateViewport(width, 800))
		c.waitForRefresh()
		if overflowing := evaluateScript[[]string](c, fmt.Sprintf(`[...document.querySelectorAll("body *")]
			.filter((element) => element.getBoundingClientRect().right > %d).map((element) => element.outerHTML)`, width)); len(overflowing) > 0 {
			c.t.Errorf("at a width of %d px, these elements are off screen: %q", width, overflowing)
		}
		if *screenshotDirectory != "" {
			image, err := chromedp.Run(c.ctx, chromedp.FullScreenshot(100))
			c.RequireNoError(err)
			c.RequireNoError(os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", name, width)), image, 0o644))
		}
	}
}
