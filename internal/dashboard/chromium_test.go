//go:build browser

package dashboard_test

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/tristore/tristore/test/harness/poll"
)

const waitTimeout = 2 * time.Minute

// browser is one tab of a headless Chromium, controlled through the DevTools protocol on a pipe.
type browser struct {
	t         *testing.T
	commands  *os.File
	responses *os.File
	reader    *bufio.Reader
	sessionID string
	lastID    int
	// errors are the uncaught exceptions and the policy violations so far.
	errors []string
}

// startBrowser runs $CHROMIUM, or chromium from $PATH. The test fails if the page reports an error.
func startBrowser(t *testing.T) *browser {
	commandReader, commandWriter, commandErr := os.Pipe()
	responseReader, responseWriter, responseErr := os.Pipe()
	command := exec.Command(cmp.Or(os.Getenv("CHROMIUM"), "chromium"), "--headless", "--remote-debugging-pipe", "--window-size=1440,1400",
		"--user-data-dir="+t.TempDir(), "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server", "--disable-dev-shm-usage",
		"--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox")
	}
	command.ExtraFiles = []*os.File{commandReader, responseWriter}
	if err := errors.Join(commandErr, responseErr, command.Start(), commandReader.Close(), responseWriter.Close()); err != nil {
		t.Fatal(err)
	}
	b := &browser{t: t, commands: commandWriter, responses: responseReader, reader: bufio.NewReader(responseReader)}
	t.Cleanup(func() {
		commandWriter.Close() // makes Chromium exit
		timer := time.AfterFunc(waitTimeout, func() { _ = command.Process.Kill() })
		defer timer.Stop()
		_ = command.Wait() // the exit status says nothing about the page
		responseReader.Close()
		if len(b.errors) > 0 {
			t.Errorf("the page reported errors: %s", b.errors)
		}
	})
	var target struct{ TargetID, SessionID string }
	b.call("Target.createTarget", map[string]any{"url": "about:blank"}, &target)
	b.call("Target.attachToTarget", map[string]any{"targetId": target.TargetID, "flatten": true}, &target)
	b.sessionID = target.SessionID
	b.call("Runtime.enable", map[string]any{}, new(any))
	b.call("Log.enable", map[string]any{}, new(any))
	return b
}

func (b *browser) call(method string, parameters map[string]any, result any) {
	b.t.Helper()
	if err := b.tryCall(method, parameters, result); err != nil {
		b.t.Fatalf("%s: %v", method, err)
	}
}

func (b *browser) tryCall(method string, parameters map[string]any, result any) error {
	b.lastID++
	request, err := json.Marshal(map[string]any{"id": b.lastID, "sessionId": b.sessionID, "method": method, "params": parameters})
	if err != nil {
		return err
	}
	if _, err := b.commands.Write(append(request, 0)); err != nil {
		return err
	}
	if err := b.responses.SetReadDeadline(time.Now().Add(waitTimeout)); err != nil {
		return err
	}
	for {
		text, err := b.reader.ReadBytes(0)
		if err != nil {
			return err
		}
		var message struct {
			ID            int
			Method        string
			Params        struct{ Entry struct{ Source string } }
			Result, Error json.RawMessage
		}
		switch err := json.Unmarshal(text[:len(text)-1], &message); {
		case err != nil:
			return err
		case message.Method == "Runtime.exceptionThrown" || message.Params.Entry.Source == "security":
			b.errors = append(b.errors, string(text))
		case message.ID == b.lastID && message.Error != nil:
			return errors.New(string(message.Error))
		case message.ID == b.lastID:
			return json.Unmarshal(message.Result, result)
		}
	}
}

func (b *browser) navigate(url string) {
	b.t.Helper()
	b.call("Page.navigate", map[string]any{"url": url}, new(any))
}

// evaluate returns the value of a JavaScript expression, or its exception, as text. In the
// expression, $ and $$ select one and all elements.
func (b *browser) evaluate(expression string) string {
	var response struct {
		Result struct {
			Value       any
			Description string
		}
	}
	if err := b.tryCall("Runtime.evaluate", map[string]any{"expression": expression, "includeCommandLineAPI": true}, &response); err != nil {
		return err.Error() // such as during a navigation
	}
	return cmp.Or(response.Result.Description, fmt.Sprint(response.Result.Value))
}

// waitUntil polls expression until its value is expected.
func (b *browser) waitUntil(expression string, expected any) {
	b.t.Helper()
	err := poll.Retry(waitTimeout, 100*time.Millisecond, func() error {
		if actual := b.evaluate(expression); actual != fmt.Sprint(expected) {
			return fmt.Errorf("%s is %s, expected %v", expression, actual, expected)
		}
		return nil
	})
	if err != nil {
		b.t.Fatalf("%v; the page's text is:\n%.3000s", err, b.evaluate("document.body.innerText"))
	}
}

// waitForText waits until the element that selector selects contains text.
func (b *browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("$(%q).textContent.includes(%q)", selector, text), true)
}

// clickElement clicks with the mouse, at fractions x and y of the element's width and height.
func (b *browser) clickElement(selector string, x, y float64) {
	b.t.Helper()
	var box struct{ Left, Top, Width, Height float64 }
	text := b.evaluate(fmt.Sprintf(`$(%[1]q).scrollIntoView({block: "center"}), JSON.stringify($(%[1]q).getBoundingClientRect())`, selector))
	if err := json.Unmarshal([]byte(text), &box); err != nil {
		b.t.Fatalf("locate %s: %s", selector, text)
	}
	for _, event := range []string{"mouseMoved", "mousePressed", "mouseReleased"} {
		b.call("Input.dispatchMouseEvent", map[string]any{
			"type": event, "x": box.Left + x*box.Width, "y": box.Top + y*box.Height, "button": "left", "clickCount": 1,
		}, new(any))
	}
}
