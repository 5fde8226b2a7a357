package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The file format is specified in docs/formats/history.md.
const (
	sectionMagic  = "TSHIST"
	formatVersion = 1
	// blockTargetSize is the uncompressed size at which a block is written.
	blockTargetSize = 256 << 10
	// maximumBlockSize bounds the memory that one block of a damaged file can request.
	maximumBlockSize = 64 << 20
)

// ErrMalformedFile means that a history file is damaged, incomplete or of an unsupported version.
var ErrMalformedFile = errors.New("malformed history file")

// Writer writes one history as a section of a history file. Sections can be concatenated.
// It is safe for concurrent use.
type Writer struct {
	compressor *zstd.Encoder

	blockMutex sync.Mutex
	block      blockEncoder

	// outputMutex is separate so that compression and output do not delay other calls of Record.
	outputMutex sync.Mutex
	output      io.Writer
	err         error
}

// NewWriter starts a section on output.
func NewWriter(output io.Writer, header Header) (*Writer, error) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	if err != nil {
		return nil, fmt.Errorf("create history compressor: %w", err)
	}
	encodedHeader, err := json.Marshal(header)
	if err != nil {
		return nil, fmt.Errorf("encode history header: %w", err)
	}
	writer := &Writer{compressor: compressor, output: output}
	writer.write(binary.BigEndian.AppendUint16([]byte(sectionMagic), formatVersion))
	writer.writeBlock(encodedHeader)
	return writer, writer.err
}

// Record adds a finished operation. Close reports write errors.
func (w *Writer) Record(operation Operation) {
	var full []byte
	w.blockMutex.Lock()
	w.block.appendOperation(&operation)
	if len(w.block.data) >= blockTargetSize {
		full, w.block = w.block.data, blockEncoder{data: make([]byte, 0, 2*blockTargetSize)}
	}
	w.blockMutex.Unlock()
	if full != nil {
		w.writeBlock(full)
	}
}

// Close ends the section, after all calls of Record have returned. It does not close the output.
func (w *Writer) Close() error {
	if len(w.block.data) > 0 {
		w.writeBlock(w.block.data)
	}
	w.write(make([]byte, 4))
	return w.err
}

func (w *Writer) writeBlock(data []byte) {
	frame := w.compressor.EncodeAll(data, make([]byte, 4, 4+len(data)))
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
	w.write(frame)
}

func (w *Writer) write(data []byte) {
	w.outputMutex.Lock()
	defer w.outputMutex.Unlock()
	if w.err == nil {
		if _, err := w.output.Write(data); err != nil {
			w.err = fmt.Errorf("write history: %w", err)
		}
	}
}

// ReadFiles returns the histories of all sections of the files.
func ReadFiles(paths ...string) ([]History, error) {
	var histories []History
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("read history: %w", err)
		}
		sections, err := Read(file)
		file.Close()
		if err != nil {
			return nil, fmt.Errorf("read history %s: %w", path, err)
		}
		histories = append(histories, sections...)
	}
	return histories, nil
}

// Read returns the history of each section of input. A section without its end marker is an error,
// because its client may have sent mutations that it did not record.
func Read(input io.Reader) ([]History, error) {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maximumBlockSize))
	if err != nil {
		return nil, fmt.Errorf("create history decompressor: %w", err)
	}
	defer decompressor.Close()
	reader := bufio.NewReader(input)
	var histories []History
	for {
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) && len(histories) > 0 {
			return histories, nil
		}
		history, err := readSection(reader, decompressor)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = errors.New("no end marker: the client was killed or is still running, or the file is truncated")
		}
		if err != nil {
			return nil, fmt.Errorf("%w: section %d: %w", ErrMalformedFile, len(histories), err)
		}
		histories = append(histories, history)
	}
}

func readSection(reader io.Reader, decompressor *zstd.Decoder) (History, error) {
	var history History
	frames, err := readFrames(reader)
	if err != nil {
		return history, err
	}
	blocks := make([][]Operation, len(frames))
	errs := make([]error, len(frames))
	runInParallel(len(frames), func(index int) {
		data, err := decompressor.DecodeAll(frames[index], nil)
		frames[index] = nil
		if err == nil && index == 0 {
			err = json.Unmarshal(data, &history.Header)
		} else if err == nil {
			blocks[index], err = decodeBlock(data)
		}
		if err != nil {
			errs[index] = fmt.Errorf("block %d: %w", index, err)
		}
	})
	history.Operations = slices.Concat(blocks...)
	return history, errors.Join(errs...)
}

// readFrames returns the compressed blocks of one section.
func readFrames(reader io.Reader) ([][]byte, error) {
	var preamble [len(sectionMagic) + 2]byte
	if _, err := io.ReadFull(reader, preamble[:]); err != nil {
		return nil, err
	}
	if magic := string(preamble[:len(sectionMagic)]); magic != sectionMagic {
		return nil, fmt.Errorf("magic %q, expected %q", magic, sectionMagic)
	}
	if version := binary.BigEndian.Uint16(preamble[len(sectionMagic):]); version != formatVersion {
		return nil, fmt.Errorf("format version %d, expected %d", version, formatVersion)
	}
	var frames [][]byte
	for {
		var length uint32
		if err := binary.Read(reader, binary.BigEndian, &length); err != nil {
			return nil, err
		}
		if length == 0 {
			return frames, nil
		}
		if length > maximumBlockSize {
			return nil, fmt.Errorf("block %d has %d bytes, limit %d", len(frames), length, maximumBlockSize)
		}
		frame := make([]byte, length)
		if _, err := io.ReadFull(reader, frame); err != nil {
			return nil, err
		}
		frames = append(frames, frame)
	}
}
