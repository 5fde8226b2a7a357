package s3_test

import (
	"fmt"
	"io"
	"regexp"
	"testing"
	"time"
)

func TestFileNameOfAFormOmitsItsDirectory(t *testing.T) {
	runWithBucket(t, func(t *testing.T, c client) {
		conditions := fmt.Sprintf(`{"bucket": %q}, {"key": "key"}, ["starts-with", "$x-amz-meta-name", ""]`, c.bucket)
		for parameter, expected := range map[string]string{
			`filename="DCIM/100/a.jpg"`:          "a.jpg",
			`filename="C:\Users\user1\b.jpg"`:    "b.jpg",
			`filename="C:\\Users\\user1\\c.jpg"`: "c.jpg",
			`filename="\\server\share\(1).jpg"`:  "(1).jpg",
			`filename="C:\photos/2027\[d].jpg"`:  "[d].jpg",
			`filename="C:\\photos\\e \"f\".jpg"`: `e "f".jpg`,
			`filename*=UTF-8''C%3A%5Cg.jpg`:      "g.jpg",
			`filename="photos/"`:                 "",
		} {
			form := c.newFormRequest(time.Hour, conditions, "content", "key", "key", "x-amz-meta-name", "name=${filename}")
			body, _ := io.ReadAll(form.Body)
			body = regexp.MustCompile(`filename="[^"]*"`).ReplaceAllLiteral(body, []byte(parameter))
			c.execute(c.newRequest("POST", "", "", body, "Content-Type", form.Header.Get("Content-Type"))).expectStatus(204)
			c.get("key").expectHeader("x-amz-meta-name", "name="+expected)
		}
	})
}
