package release

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ErrUnknownEncoding reports a field, an enum value or a format version that this binary lacks.
var ErrUnknownEncoding = errors.New("unknown to release " + Name)

// CheckEncoding returns nil if encoded is a well-formed message of the type of message, which may be
// a nil pointer, and has only known fields and enum values at every depth. A decoder skips the others,
// so a replica that applied such a command would diverge from one that knows them. It does not allocate.
func CheckEncoding(message proto.Message, encoded []byte) error {
	return checkMessage(message.ProtoReflect().Descriptor(), encoded)
}

func checkMessage(descriptor protoreflect.MessageDescriptor, encoded []byte) error {
	fields := descriptor.Fields()
	for len(encoded) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(encoded)
		if tagSize < 0 {
			return fmt.Errorf("decode %s: %w", descriptor.FullName(), protowire.ParseError(tagSize))
		}
		field := fields.ByNumber(number)
		if field == nil {
			return fmt.Errorf("field %d of %s is %w", number, descriptor.FullName(), ErrUnknownEncoding)
		}
		valueSize, err := checkValue(field, wireType, encoded[tagSize:])
		if err != nil {
			return err
		}
		encoded = encoded[tagSize+valueSize:]
	}
	return nil
}

// checkValue checks the value of field at the start of encoded, and returns its size.
func checkValue(field protoreflect.FieldDescriptor, wireType protowire.Type, encoded []byte) (int, error) {
	kind := field.Kind()
	expectedType := getWireType(kind)
	isPacked := wireType != expectedType && wireType == protowire.BytesType && field.IsList()
	if wireType != expectedType && !isPacked {
		return 0, fmt.Errorf("wire type %d of %s is %w", wireType, field.FullName(), ErrUnknownEncoding)
	}
	size := protowire.ConsumeFieldValue(field.Number(), wireType, encoded)
	switch {
	case size < 0:
		return 0, fmt.Errorf("decode %s: %w", field.FullName(), protowire.ParseError(size))
	case isPacked:
		elements, _ := protowire.ConsumeBytes(encoded)
		for len(elements) > 0 {
			elementSize, err := checkValue(field, expectedType, elements)
			if err != nil {
				return 0, err
			}
			elements = elements[elementSize:]
		}
	case kind == protoreflect.MessageKind:
		nested, _ := protowire.ConsumeBytes(encoded)
		return size, checkMessage(field.Message(), nested)
	case kind == protoreflect.EnumKind:
		value, _ := protowire.ConsumeVarint(encoded)
		if field.Enum().Values().ByNumber(protoreflect.EnumNumber(value)) == nil {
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
