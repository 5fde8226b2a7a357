package s3client

import (
	"errors"
	"fmt"
	"html"
	"net/http"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/history"
)

// Cursor is the position of a ListObjectsV2 listing.
type Cursor struct {
	Prefix, Delimiter string
	// After is the last key returned. It is sent as start-after until there is a continuation token.
	After string
	token string
}

// List reads the next page of at most maxKeys objects. On outcome OK it returns the page and advances cursor.
func (c *Client) List(cursor *Cursor, maxKeys int) (Response, *history.Page) {
	query := "list-type=2&max-keys=" + strconv.Itoa(maxKeys) + "&prefix=" + escapeQueryValue(cursor.Prefix)
	if cursor.Delimiter != "" {
		query = "delimiter=" + escapeQueryValue(cursor.Delimiter) + "&" + query
	}
	if cursor.token != "" {
		query = "continuation-token=" + escapeQueryValue(cursor.token) + "&" + query
	} else if cursor.After != "" {
		query += "&start-after=" + escapeQueryValue(cursor.After)
	}
	result := c.send(c.chooseEndpoint(), &request{method: http.MethodGet, query: query})
	if result.Outcome != history.OK {
		return result.Response, nil
	}
	page, token, err := parseListing(result.document, maxKeys)
	if err == nil && cursor.Delimiter != "" {
		page.Delimiter, page.CommonPrefixes = cursor.Delimiter, parseCommonPrefixes(result.document)
	}
	if err != nil {
		result.Outcome, result.Err = history.Corrupt, fmt.Errorf("malformed listing: %w", err)
		return result.Response, nil
	}
	page.After = cursor.After
	cursor.After, cursor.token = strings.Clone(page.Last()), strings.Clone(token)
	return result.Response, page
}

// parseListing scans a ListBucketResult for its few known elements. encoding/xml would take more CPU time
// per page than the server does.
func parseListing(document string, maxKeys int) (page *history.Page, token string, err error) {
	page = &history.Page{Entries: make([]history.Entry, 0, min(maxKeys, len(document)/128))}
	// Servers put the elements that describe the page before or after the objects.
	leading, remaining, hasContents := strings.Cut(document, "<Contents>")
	for hasContents {
		var contents string
		contents, remaining, hasContents = strings.Cut(remaining, "<Contents>")
		key, hasKey := findElement(contents, "Key")
		sizeText, _ := findElement(contents, "Size")
		etag, _ := findElement(contents, "ETag")
		size, err := strconv.ParseInt(sizeText, 10, 64)
		if err != nil || !hasKey {
			return nil, "", fmt.Errorf("object %d has no Key or no Size", len(page.Entries))
		}
		page.Entries = append(page.Entries, history.Entry{Key: html.UnescapeString(key), Size: size, ETag: history.HashETag(unescapeETag(etag))})
		if !hasContents {
			leading += contents
		}
	}
	truncated, hasTruncated := findElement(leading, "IsTruncated")
	token, _ = findElement(leading, "NextContinuationToken")
	page.Truncated = truncated == "true"
	switch {
	case !hasTruncated || !strings.Contains(leading, "</ListBucketResult>"):
		return nil, "", errors.New("the ListBucketResult is incomplete")
	case page.Truncated && token == "":
		return nil, "", errors.New("a truncated page has no NextContinuationToken")
	case len(page.Entries) > maxKeys:
		return nil, "", fmt.Errorf("%d objects, max-keys %d", len(page.Entries), maxKeys)
	}
	return page, html.UnescapeString(token), nil
}

func parseCommonPrefixes(document string) (prefixes []string) {
	for _, element := range strings.Split(document, "<CommonPrefixes>")[1:] {
		prefix, _ := findElement(element, "Prefix")
		prefixes = append(prefixes, html.UnescapeString(prefix))
	}
	return prefixes
}

// findElement returns the text, still escaped, of the first element with the given name and no attributes.
func findElement(document, name string) (text string, found bool) {
	for {
		position := strings.Index(document, name)
		if position < 0 {
			return "", false
		}
		opens := position > 0 && document[position-1] == '<'
		if document = document[position+len(name):]; opens && strings.HasPrefix(document, ">") {
			text, _, found = strings.Cut(document[1:], "<")
			return text, found
		}
	}
}

// unescapeETag removes escaped quotes without allocating.
func unescapeETag(etag string) string {
	for _, quote := range [...]string{"&quot;", "&#34;"} {
		etag = strings.TrimSuffix(strings.TrimPrefix(etag, quote), quote)
	}
	return html.UnescapeString(etag)
}
