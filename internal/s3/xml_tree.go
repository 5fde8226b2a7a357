package s3

import (
	"encoding/xml"
	"slices"
	"strings"
)

// xmlElement is an element of a configuration document.
type xmlElement struct {
	XMLName  xml.Name
	Text     string        `xml:",chardata"`
	Children []*xmlElement `xml:",any"`
}

// xmlSchema holds the names of each element's children, in any order and separated by spaces. A child occurs
// once; with the suffix "?", at most once; with "*", any number of times. Other elements have only text.
type xmlSchema map[string]string

// readXMLTree reads a configuration document, and refuses it unless it conforms to schema.
func (r *request) readXMLTree(rootName string, schema xmlSchema) (root *xmlElement, err error) {
	err = r.readCheckedXML(maxConfigurationBytes, func(document []byte) error {
		root, err = parseXMLTree(document, rootName, schema)
		return err
	})
	return root, err
}

func parseXMLTree(document []byte, rootName string, schema xmlSchema) (*xmlElement, error) {
	root := &xmlElement{XMLName: xml.Name{Local: rootName}}
	err := visitXMLChildren(document, rootName, func(_ string, decode func(any) error) error {
		child := new(xmlElement)
		root.Children = append(root.Children, child)
		return decode(child)
	})
	if err != nil {
		return nil, err
	}
	return root, schema.checkElement(root)
}

func (s xmlSchema) checkElement(element *xmlElement) error {
	parent := element.XMLName.Local
	if s[parent] != "" && strings.TrimSpace(element.Text) != "" {
		return errMalformedXML.withMessage("The element %s has text, expected only elements.", parent)
	}
	var names []string
	for declaration := range strings.FieldsSeq(s[parent]) {
		name := strings.TrimRight(declaration, "?*")
		names = append(names, name)
		count := len(element.listChildren(name))
		if (count == 0 && name == declaration) || (count > 1 && !strings.HasSuffix(declaration, "*")) {
			return errMalformedXML.withMessage("The element %s has %d %s elements, expected 1.", parent, count, name)
		}
	}
	for _, child := range element.Children {
		if !slices.Contains(names, child.XMLName.Local) {
			return newUnknownElementError(child.XMLName.Local, parent)
		}
		if err := s.checkElement(child); err != nil {
			return err
		}
	}
	return nil
}

// listChildren accepts a nil receiver, as do findChild and getText.
func (e *xmlElement) listChildren(name string) []*xmlElement {
	if e == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(e.Children), func(child *xmlElement) bool { return child.XMLName.Local != name })
}

func (e *xmlElement) findChild(name string) *xmlElement {
	if children := e.listChildren(name); len(children) > 0 {
		return children[0]
	}
	return nil
}

func (e *xmlElement) getText(childName string) string {
	if child := e.findChild(childName); child != nil {
		return child.Text
	}
	return ""
}
