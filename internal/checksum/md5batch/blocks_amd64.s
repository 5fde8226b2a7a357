#include "textflag.h"

// Z0 to Z15 hold the 16 message words of the current block, Z16 to Z19 the state words A to D, and Z20 to
// Z23 the state before the block. Element i of each register belongs to lane i.

#define LOAD_BLOCK(lane, output) \
	MOVQ      (8*lane)(SI), AX; \
	VMOVDQU32 (AX)(DX*1), output; \
	PREFETCHT0 256(AX)(DX*1)

// TRANSPOSE_WORDS transposes the 4x4 matrix of words in each 128-bit quarter of four registers.
#define TRANSPOSE_WORDS(r0, r1, r2, r3) \
	VPUNPCKLDQ  r1, r0, Z24; \
	VPUNPCKHDQ  r1, r0, Z25; \
	VPUNPCKLDQ  r3, r2, Z26; \
	VPUNPCKHDQ  r3, r2, Z27; \
	VPUNPCKLQDQ Z26, Z24, r0; \
	VPUNPCKHQDQ Z26, Z24, r1; \
	VPUNPCKLQDQ Z27, Z25, r2; \
	VPUNPCKHQDQ Z27, Z25, r3

// TRANSPOSE_QUARTERS transposes the 4x4 matrix of the 128-bit quarters of four registers.
#define TRANSPOSE_QUARTERS(r0, r1, r2, r3) \
	VSHUFI32X4 $0x44, r1, r0, Z24; \
	VSHUFI32X4 $0xee, r1, r0, Z25; \
	VSHUFI32X4 $0x44, r3, r2, Z26; \
	VSHUFI32X4 $0xee, r3, r2, Z27; \
	VSHUFI32X4 $0x88, Z26, Z24, r0; \
	VSHUFI32X4 $0xdd, Z26, Z24, r1; \
	VSHUFI32X4 $0x88, Z27, Z25, r2; \
	VSHUFI32X4 $0xdd, Z27, Z25, r3

// The truth tables of the functions of RFC 1321, section 3.4. Bit 4d + 2b + c is the result for (b, c, d).
#define FUNCTION_F $0xb8
#define FUNCTION_G $0xca
#define FUNCTION_H $0x96
#define FUNCTION_I $0x65

// STEP computes a = b + ((a + function(b, c, d) + word + sines[index]) <<< shift). Only its last four
// instructions depend on the previous step.
#define STEP(function, a, b, c, d, word, index, shift) \
	VPADDD.BCST ·sines+(4*index)(SB), a, a; \
	VPADDD      word, a, a; \
	VMOVDQA32   d, Z28; \
	VPTERNLOGD  function, c, b, Z28; \
	VPADDD      Z28, a, a; \
	VPROLD      $shift, a, a; \
	VPADDD      b, a, a

#define STEPS_F(index, w0, w1, w2, w3) \
	STEP(FUNCTION_F, Z16, Z17, Z18, Z19, w0, (index+0), 7); \
	STEP(FUNCTION_F, Z19, Z16, Z17, Z18, w1, (index+1), 12); \
	STEP(FUNCTION_F, Z18, Z19, Z16, Z17, w2, (index+2), 17); \
	STEP(FUNCTION_F, Z17, Z18, Z19, Z16, w3, (index+3), 22)

#define STEPS_G(index, w0, w1, w2, w3) \
	STEP(FUNCTION_G, Z16, Z17, Z18, Z19, w0, (index+0), 5); \
	STEP(FUNCTION_G, Z19, Z16, Z17, Z18, w1, (index+1), 9); \
	STEP(FUNCTION_G, Z18, Z19, Z16, Z17, w2, (index+2), 14); \
	STEP(FUNCTION_G, Z17, Z18, Z19, Z16, w3, (index+3), 20)

#define STEPS_H(index, w0, w1, w2, w3) \
	STEP(FUNCTION_H, Z16, Z17, Z18, Z19, w0, (index+0), 4); \
	STEP(FUNCTION_H, Z19, Z16, Z17, Z18, w1, (index+1), 11); \
	STEP(FUNCTION_H, Z18, Z19, Z16, Z17, w2, (index+2), 16); \
	STEP(FUNCTION_H, Z17, Z18, Z19, Z16, w3, (index+3), 23)

#define STEPS_I(index, w0, w1, w2, w3) \
	STEP(FUNCTION_I, Z16, Z17, Z18, Z19, w0, (index+0), 6); \
	STEP(FUNCTION_I, Z19, Z16, Z17, Z18, w1, (index+1), 10); \
	STEP(FUNCTION_I, Z18, Z19, Z16, Z17, w2, (index+2), 15); \
	STEP(FUNCTION_I, Z17, Z18, Z19, Z16, w3, (index+3), 21)

// func hashBlocksAVX512(state *laneStates, inputs *[laneCount]*byte, length int)
TEXT ·hashBlocksAVX512(SB), NOSPLIT, $0-24
	MOVQ state+0(FP), DI
	MOVQ inputs+8(FP), SI
	MOVQ length+16(FP), CX
	XORQ DX, DX
	VMOVDQU32 0(DI), Z16
	VMOVDQU32 64(DI), Z17
	VMOVDQU32 128(DI), Z18
	VMOVDQU32 192(DI), Z19

loop:
	LOAD_BLOCK(0, Z0)
	LOAD_BLOCK(1, Z1)
	LOAD_BLOCK(2, Z2)
	LOAD_BLOCK(3, Z3)
	LOAD_BLOCK(4, Z4)
	LOAD_BLOCK(5, Z5)
	LOAD_BLOCK(6, Z6)
	LOAD_BLOCK(7, Z7)
	LOAD_BLOCK(8, Z8)
	LOAD_BLOCK(9, Z9)
	LOAD_BLOCK(10, Z10)
	LOAD_BLOCK(11, Z11)
	LOAD_BLOCK(12, Z12)
	LOAD_BLOCK(13, Z13)
	LOAD_BLOCK(14, Z14)
	LOAD_BLOCK(15, Z15)
	TRANSPOSE_WORDS(Z0, Z1, Z2, Z3)
	TRANSPOSE_WORDS(Z4, Z5, Z6, Z7)
	TRANSPOSE_WORDS(Z8, Z9, Z10, Z11)
	TRANSPOSE_WORDS(Z12, Z13, Z14, Z15)
	TRANSPOSE_QUARTERS(Z0, Z4, Z8, Z12)
	TRANSPOSE_QUARTERS(Z1, Z5, Z9, Z13)
	TRANSPOSE_QUARTERS(Z2, Z6, Z10, Z14)
	TRANSPOSE_QUARTERS(Z3, Z7, Z11, Z15)

	VMOVDQA32 Z16, Z20
	VMOVDQA32 Z17, Z21
	VMOVDQA32 Z18, Z22
	VMOVDQA32 Z19, Z23
	STEPS_F(0, Z0, Z1, Z2, Z3)
	STEPS_F(4, Z4, Z5, Z6, Z7)
	STEPS_F(8, Z8, Z9, Z10, Z11)
	STEPS_F(12, Z12, Z13, Z14, Z15)
	STEPS_G(16, Z1, Z6, Z11, Z0)
	STEPS_G(20, Z5, Z10, Z15, Z4)
	STEPS_G(24, Z9, Z14, Z3, Z8)
	STEPS_G(28, Z13, Z2, Z7, Z12)
	STEPS_H(32, Z5, Z8, Z11, Z14)
	STEPS_H(36, Z1, Z4, Z7, Z10)
	STEPS_H(40, Z13, Z0, Z3, Z6)
	STEPS_H(44, Z9, Z12, Z15, Z2)
	STEPS_I(48, Z0, Z7, Z14, Z5)
	STEPS_I(52, Z12, Z3, Z10, Z1)
	STEPS_I(56, Z8, Z15, Z6, Z13)
	STEPS_I(60, Z4, Z11, Z2, Z9)
	VPADDD Z20, Z16, Z16
	VPADDD Z21, Z17, Z17
	VPADDD Z22, Z18, Z18
	VPADDD Z23, Z19, Z19

	ADDQ $64, DX
	CMPQ DX, CX
	JB   loop

	VMOVDQU32 Z16, 0(DI)
	VMOVDQU32 Z17, 64(DI)
	VMOVDQU32 Z18, 128(DI)
	VMOVDQU32 Z19, 192(DI)
	VZEROUPPER
	RET
