package release

import (
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ErrUnknownEncoding reports a field, an enum value or a format version that this binary lacks.
var ErrUnknownEncoding = errors.New("unknown to release " + Name)

// CheckEncoding returns nil if encoded is a well-formed message of the type of message, which may be
// a nil pointer, and has only known fields and enum values at every depth. A decoder skips the others,
// so a replica that applied such a command would diverge from one that knows them.
// It allocates only at its first call for a type.
func CheckEncoding(message proto.Message, encoded []byte) error {
	descriptor := message.ProtoReflect().Descriptor()
	schema, isCached := schemasByDescriptor.Load(descriptor)
	if !isCached {
		schema = buildSchema(descriptor, map[protoreflect.MessageDescriptor]*messageSchema{})
		schemasByDescriptor.Store(descriptor, schema)
	}
	return checkMessage(schema.(*messageSchema), encoded)
}

// messageSchema holds what the check needs from a descriptor. Every replica checks every row, and the
// descriptor's methods are too slow for that.
type messageSchema struct {
	name protoreflect.FullName
	// fieldsByNumber has nil for an unknown number.
	fieldsByNumber []*fieldSchema
	// plainTags has the one-byte tags of the fields that are neither a message nor an enum.
	plainTags [256]bool
}

type fieldSchema struct {
	protoreflect.FieldDescriptor
	wireType   protowire.Type
	message    *messageSchema                    // Nil unless the field is a message.
	enumValues protoreflect.EnumValueDescriptors // Nil unless the field is an enum.
}

var schemasByDescriptor sync.Map

// buildSchema records its results in visited, because a message type may contain itself.
func buildSchema(descriptor protoreflect.MessageDescriptor, visited map[protoreflect.MessageDescriptor]*messageSchema) *messageSchema {
	if schema := visited[descriptor]; schema != nil {
		return schema
	}
	schema := &messageSchema{name: descriptor.FullName()}
	visited[descriptor] = schema
	for index := range descriptor.Fields().Len() {
		field := &fieldSchema{FieldDescriptor: descriptor.Fields().Get(index)}
		field.wireType = getWireType(field.Kind())
		if field.Kind() == protoreflect.MessageKind {
			field.message = buildSchema(field.Message(), visited)
		}
		if field.Kind() == protoreflect.EnumKind {
			field.enumValues = field.Enum().Values()
		}
		for len(schema.fieldsByNumber) <= int(field.Number()) {
			schema.fieldsByNumber = append(schema.fieldsByNumber, nil)
		}
		schema.fieldsByNumber[field.Number()] = field
		if tag := protowire.EncodeTag(field.Number(), field.wireType); protowire.SizeVarint(tag) == 1 {
			schema.plainTags[tag] = field.message == nil && field.enumValues == nil
		}
	}
	return schema
}

func checkMessage(schema *messageSchema, encoded []byte) error {
	for len(encoded) > 0 {
		if size := schema.measurePlainField(encoded); size > 0 {
			encoded = encoded[size:]
			continue
		}
		number, wireType, tagSize := protowire.ConsumeTag(encoded)
		if tagSize < 0 {
			return fmt.Errorf("decode %s: %w", schema.name, protowire.ParseError(tagSize))
		}
		if int(number) >= len(schema.fieldsByNumber) || schema.fieldsByNumber[number] == nil {
			return fmt.Errorf("field %d of %s is %w", number, schema.name, ErrUnknownEncoding)
		}
		valueSize, err := checkValue(schema.fieldsByNumber[number], wireType, encoded[tagSize:])
		if err != nil {
			return err
		}
		encoded = encoded[tagSize+valueSize:]
	}
	return nil
}

// measurePlainField returns the size of the field at the start of encoded, if it is well-formed and has one of plainTags, and otherwise zero.
func (s *messageSchema) measurePlainField(encoded []byte) int {
	if len(encoded) < 2 || !s.plainTags[encoded[0]] {
		return 0
	}
	var size int
	switch protowire.Type(encoded[0] & 7) {
	case protowire.VarintType:
		_, size = protowire.ConsumeVarint(encoded[1:])
	case protowire.BytesType:
		_, size = protowire.ConsumeBytes(encoded[1:])
	case protowire.Fixed32Type:
		_, size = protowire.ConsumeFixed32(encoded[1:])
	default:
		_, size = protowire.ConsumeFixed64(encoded[1:])
	}
	return max(1+size, 0)
}

// checkValue checks the value of field at the start of encoded, and returns its size.
func checkValue(field *fieldSchema, wireType protowire.Type, encoded []byte) (int, error) {
	isPacked := wireType != field.wireType && wireType == protowire.BytesType && field.IsList()
	if wireType != field.wireType && !isPacked {
		return 0, fmt.Errorf("wire type %d of %s is %w", wireType, field.FullName(), ErrUnknownEncoding)
	}
	const groupNumber = 0 // No field has the wire type of a group.
	size := protowire.ConsumeFieldValue(groupNumber, wireType, encoded)
	switch {
	case size < 0:
		return 0, fmt.Errorf("decode %s: %w", field.FullName(), protowire.ParseError(size))
	case isPacked:
		elements, _ := protowire.ConsumeBytes(encoded)
		for len(elements) > 0 {
			elementSize, err := checkValue(field, field.wireType, elements)
			if err != nil {
				return 0, err
			}
			elements = elements[elementSize:]
		}
	case field.message != nil:
		nested, _ := protowire.ConsumeBytes(encoded)
		return size, checkMessage(field.message, nested)
	case field.enumValues != nil:
		value, _ := protowire.ConsumeVarint(encoded)
		if field.enumValues.ByNumber(protoreflect.EnumNumber(value)) == nil {
			return 0, fmt.Errorf("value %d of %s is %w", value, field.FullName(), ErrUnknownEncoding)
		}
	}
	return size, nil
}

func getWireType(kind protoreflect.Kind) protowire.Type {
	switch kind {
	case protoreflect.MessageKind, protoreflect.BytesKind, protoreflect.StringKind:
		return protowire.BytesType
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	default:
		return protowire.VarintType
	}
}
