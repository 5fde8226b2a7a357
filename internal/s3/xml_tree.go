package s3

import (
	"encoding/xml"
	"slices"
	"strings"
)

// xmlElement is an element that conforms to an xmlSchema.
type xmlElement struct {
	Name, Text string
	Children   []*xmlElement
	schema     xmlSchema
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
	decoder, start, err := findXMLRoot(document, rootName)
	if err != nil {
		return nil, err
	}
	return schema.decodeElement(rootName, func(target any) error { return newMalformedXMLError(decoder.DecodeElement(target, &start)) })
}

// decodeElement returns the element that decode reads, which the schema declares as name.
func (s xmlSchema) decodeElement(name string, decode func(target any) error) (*xmlElement, error) {
	element := &xmlElement{Name: name, schema: s}
	return element, decode(element)
}

// UnmarshalXML implements xml.Unmarshaler. It stops at the first child that the schema does not allow, so the
// schema bounds the memory that an element takes.
func (e *xmlElement) UnmarshalXML(decoder *xml.Decoder, _ xml.StartElement) error {
	var text strings.Builder
	for {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		switch token := token.(type) {
		case xml.CharData:
			text.Write(token)
		case xml.StartElement:
			if err := e.checkNewChild(token.Name.Local); err != nil {
				return err
			}
			child := &xmlElement{Name: token.Name.Local, schema: e.schema}
			e.Children = append(e.Children, child)
			if err := child.UnmarshalXML(decoder, token); err != nil {
				return err
			}
		case xml.EndElement:
			e.Text = text.String()
			return e.checkContent()
		}
	}
}

func (e *xmlElement) checkNewChild(name string) error {
	for declaration := range strings.FieldsSeq(e.schema[e.Name]) {
		if strings.TrimRight(declaration, "?*") != name {
			continue
		}
		if !strings.HasSuffix(declaration, "*") && e.hasChild(name) {
			return errMalformedXML.withMessage("The element %s has several %s elements, expected 1.", e.Name, name)
		}
		return nil
	}
	return newUnknownElementError(name, e.Name)
}

// checkContent refuses an element that lacks a required child, or has text beside its children.
func (e *xmlElement) checkContent() error {
	if e.schema[e.Name] != "" && strings.TrimSpace(e.Text) != "" {
		return errMalformedXML.withMessage("The element %s has text, expected only elements.", e.Name)
	}
	for declaration := range strings.FieldsSeq(e.schema[e.Name]) {
		if !strings.ContainsAny(declaration, "?*") && !e.hasChild(declaration) {
			return errMalformedXML.withMessage("The element %s has no %s element, expected 1.", e.Name, declaration)
		}
	}
	return nil
}

// listChildren accepts a nil receiver, as do findChild, hasChild and getText.
func (e *xmlElement) listChildren(name string) []*xmlElement {
	if e == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(e.Children), func(child *xmlElement) bool { return child.Name != name })
}

func (e *xmlElement) findChild(name string) *xmlElement {
	if e == nil {
		return nil
	}
	for _, child := range e.Children {
		if child.Name == name {
			return child
		}
	}
	return nil
}

func (e *xmlElement) hasChild(name string) bool { return e.findChild(name) != nil }

func (e *xmlElement) getText(childName string) string {
	if child := e.findChild(childName); child != nil {
		return child.Text
	}
	return ""
}
