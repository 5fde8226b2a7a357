//go:build !purego

#include "textflag.h"

// The operand of VPSHUFB that reverses the bytes of a block.
DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

// Five little-endian blocks with the values 0 to 4.
DATA counterOffsets<>+16(SB)/8, $1
DATA counterOffsets<>+32(SB)/8, $2
DATA counterOffsets<>+48(SB)/8, $3
DATA counterOffsets<>+64(SB)/8, $4
GLOBL counterOffsets<>(SB), RODATA|NOPTR, $80

// Replaces the round key in X0 with the next one (FIPS 197, section 5.2), and stores that.
#define EXPAND_ROUND(round, roundConstant) \
	VAESKEYGENASSIST $roundConstant, X0, X1; \
	VPSHUFD          $0xff, X1, X1;          \
	VPSLLDQ          $4, X0, X2;             \
	VPXOR            X2, X0, X0;             \
	VPSLLDQ          $8, X0, X2;             \
	VPXOR            X2, X0, X0;             \
	VPXOR            X1, X0, X0;             \
	VMOVDQU          X0, (16*round)(AX)

// func expandKey(keys *roundKeys, key *block)
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ    keys+0(FP), AX
	MOVQ    key+8(FP), BX
	VMOVDQU (BX), X0
	VMOVDQU X0, (AX)
	EXPAND_ROUND(1, 0x01)
	EXPAND_ROUND(2, 0x02)
	EXPAND_ROUND(3, 0x04)
	EXPAND_ROUND(4, 0x08)
	EXPAND_ROUND(5, 0x10)
	EXPAND_ROUND(6, 0x20)
	EXPAND_ROUND(7, 0x40)
	EXPAND_ROUND(8, 0x80)
	EXPAND_ROUND(9, 0x1b)
	EXPAND_ROUND(10, 0x36)
	RET

#define REVERSAL Z14
#define COUNTERS Z13
#define COUNTER_STEP Z12

// COUNTERS holds four reversed counter blocks, so that each counter is a little-endian 32-bit word.
#define LOAD_COUNTERS(blocks) \
	VPSHUFB REVERSAL, COUNTERS, blocks; \
	VPADDD  COUNTER_STEP, COUNTERS, COUNTERS

#define APPLY_TO_BATCH(instruction, operand) \
	instruction operand, Z0, Z0; \
	instruction operand, Z1, Z1; \
	instruction operand, Z2, Z2; \
	instruction operand, Z3, Z3

#define XOR_AND_STORE(offset, keyStream) \
	VPXORQ    offset(SI), keyStream, keyStream; \
	VMOVDQU64 keyStream, offset(DI)

// func xorBatches(keys *roundKeys, firstCounter *block, destination, source []byte)
TEXT ·xorBatches(SB), NOSPLIT, $0-64
	MOVQ            keys+0(FP), AX
	MOVQ            firstCounter+8(FP), BX
	MOVQ            destination_base+16(FP), DI
	MOVQ            source_base+40(FP), SI
	MOVQ            source_len+48(FP), CX
	VBROADCASTI32X4 0(AX), Z16
	VBROADCASTI32X4 16(AX), Z17
	VBROADCASTI32X4 32(AX), Z18
	VBROADCASTI32X4 48(AX), Z19
	VBROADCASTI32X4 64(AX), Z20
	VBROADCASTI32X4 80(AX), Z21
	VBROADCASTI32X4 96(AX), Z22
	VBROADCASTI32X4 112(AX), Z23
	VBROADCASTI32X4 128(AX), Z24
	VBROADCASTI32X4 144(AX), Z25
	VBROADCASTI32X4 160(AX), Z26
	VBROADCASTI32X4 byteReversal<>(SB), REVERSAL
	VBROADCASTI32X4 counterOffsets<>+64(SB), COUNTER_STEP
	VBROADCASTI32X4 (BX), COUNTERS
	VPSHUFB         REVERSAL, COUNTERS, COUNTERS
	VPADDD          counterOffsets<>(SB), COUNTERS, COUNTERS
	JMP             check

loop:
	LOAD_COUNTERS(Z0)
	LOAD_COUNTERS(Z1)
	LOAD_COUNTERS(Z2)
	LOAD_COUNTERS(Z3)
	APPLY_TO_BATCH(VPXORQ, Z16)
	APPLY_TO_BATCH(VAESENC, Z17)
	APPLY_TO_BATCH(VAESENC, Z18)
	APPLY_TO_BATCH(VAESENC, Z19)
	APPLY_TO_BATCH(VAESENC, Z20)
	APPLY_TO_BATCH(VAESENC, Z21)
	APPLY_TO_BATCH(VAESENC, Z22)
	APPLY_TO_BATCH(VAESENC, Z23)
	APPLY_TO_BATCH(VAESENC, Z24)
	APPLY_TO_BATCH(VAESENC, Z25)
	APPLY_TO_BATCH(VAESENCLAST, Z26)
	XOR_AND_STORE(0, Z0)
	XOR_AND_STORE(64, Z1)
	XOR_AND_STORE(128, Z2)
	XOR_AND_STORE(192, Z3)
	ADDQ $256, SI
	ADDQ $256, DI

check:
	SUBQ $256, CX
	JGE  loop
	VZEROUPPER
	RET

// The parts of four 256-bit products, at the bit offsets 0, 64 and 128.
#define LOW Z4
#define MIDDLE Z5
#define HIGH Z6
#define POLYNOMIAL Z13

#define MULTIPLY(blocks, powers) \
	VPCLMULQDQ $0x00, powers, blocks, LOW;    \
	VPCLMULQDQ $0x01, powers, blocks, MIDDLE; \
	VPCLMULQDQ $0x10, powers, blocks, Z7;     \
	VPCLMULQDQ $0x11, powers, blocks, HIGH;   \
	VPXORQ     Z7, MIDDLE, MIDDLE

// VPTERNLOGQ $0x96 is the XOR of three operands.
#define MULTIPLY_AND_ADD(blocks, powers) \
	VPCLMULQDQ $0x00, powers, blocks, Z7;  \
	VPCLMULQDQ $0x01, powers, blocks, Z8;  \
	VPCLMULQDQ $0x10, powers, blocks, Z9;  \
	VPCLMULQDQ $0x11, powers, blocks, Z10; \
	VPXORQ     Z7, LOW, LOW;               \
	VPTERNLOGQ $0x96, Z8, Z9, MIDDLE;      \
	VPXORQ     Z10, HIGH, HIGH

// One step of the Montgomery reduction: divides lower by x^64, and adds it to upper.
#define REDUCE(lower, upper) \
	VPCLMULQDQ $0x00, POLYNOMIAL, lower, Z7; \
	VPSHUFD    $0x4e, lower, lower;          \
	VPTERNLOGQ $0x96, Z7, lower, upper

// func hashBatches(powers *hashPowers, state *block, data []byte)
//
// Z11 holds the reversed state in its first block, and zeros in the others.
TEXT ·hashBatches(SB), NOSPLIT, $0-40
	MOVQ            powers+0(FP), AX
	MOVQ            state+8(FP), BX
	MOVQ            data_base+16(FP), SI
	MOVQ            data_len+24(FP), CX
	VMOVDQU64       0(AX), Z16
	VMOVDQU64       64(AX), Z17
	VMOVDQU64       128(AX), Z18
	VMOVDQU64       192(AX), Z19
	MOVQ            $0xc200000000000000, DX
	VPBROADCASTQ    DX, POLYNOMIAL
	VBROADCASTI32X4 byteReversal<>(SB), REVERSAL
	VMOVDQU         (BX), X11
	VPSHUFB         X14, X11, X11
	JMP             check

loop:
	VMOVDQU64 0(SI), Z0
	VMOVDQU64 64(SI), Z1
	VMOVDQU64 128(SI), Z2
	VMOVDQU64 192(SI), Z3
	APPLY_TO_BATCH(VPSHUFB, REVERSAL)
	MULTIPLY(Z3, Z19)
	MULTIPLY_AND_ADD(Z2, Z18)
	MULTIPLY_AND_ADD(Z1, Z17)
	VPXORQ    Z11, Z0, Z0
	MULTIPLY_AND_ADD(Z0, Z16)
	REDUCE(LOW, MIDDLE)
	REDUCE(MIDDLE, HIGH)

	// The new state is the sum of the four blocks of HIGH.
	VEXTRACTI64X4 $1, HIGH, Y7
	VPXOR         Y6, Y7, Y7
	VEXTRACTI128  $1, Y7, X8
	VPXOR         X7, X8, X11
	ADDQ          $256, SI

check:
	SUBQ    $256, CX
	JGE     loop
	VPSHUFB X14, X11, X11
	VMOVDQU X11, (BX)
	VZEROUPPER
	RET
