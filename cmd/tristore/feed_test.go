package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

func TestCursorFileMayHaveAByteOrderMark(t *testing.T) {
	for _, contents := range []string{"\ufeffab\r\n", "\xff\xfea\x00b\x00\r\x00\n\x00", "\xfe\xff\x00a\x00b"} {
		cursors := make(chan string, 1)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			cursors <- request.URL.Query().Get("cursor")
			w.WriteHeader(http.StatusBadRequest)
		}))
		path := filepath.Join(t.TempDir(), "cursor")
		if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
		_, _, err := executeCommand("feed", "follow", "--endpoint", server.URL, "--bucket", "photos", "--access-key", "a", "--secret-key", "s", "--cursor-file", path)
		server.Close()
		close(cursors)
		if cursor := <-cursors; cursor != "ab" {
			t.Errorf("the file %q gave the cursor %q and the error %v, expected the cursor ab", contents, cursor, err)
		}
	}
}
