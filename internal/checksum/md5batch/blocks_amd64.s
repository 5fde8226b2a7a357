#include "textflag.h"

// Y0 to Y3 hold the state words A to D, and the stack holds the 16 message words of the current block.
// Element i of each vector belongs to lane i.

#define WORD_AT(index) (32*(index))(R8)

// LOAD_QUARTER loads 16 bytes of one lane into the low half of a register, and those of lane + 4 into the high half.
#define LOAD_QUARTER(quarter, lane, low, output) \
	MOVQ        (8*lane)(SI), AX; \
	MOVQ        (8*lane+32)(SI), BX; \
	VMOVDQU     (16*quarter)(AX)(DX*1), low; \
	VINSERTI128 $1, (16*quarter)(BX)(DX*1), output, output

#define PREFETCH_LANE(lane) \
	MOVQ       (8*(lane))(SI), AX; \
	PREFETCHT0 256(AX)(DX*1)

// TRANSPOSE_QUARTER stores four message words of all lanes.
#define TRANSPOSE_QUARTER(quarter) \
	LOAD_QUARTER(quarter, 0, X4, Y4); \
	LOAD_QUARTER(quarter, 1, X5, Y5); \
	LOAD_QUARTER(quarter, 2, X6, Y6); \
	LOAD_QUARTER(quarter, 3, X7, Y7); \
	PREFETCH_LANE(quarter); \
	PREFETCH_LANE(quarter+4); \
	VPUNPCKLDQ  Y5, Y4, Y8; \
	VPUNPCKHDQ  Y5, Y4, Y9; \
	VPUNPCKLDQ  Y7, Y6, Y10; \
	VPUNPCKHDQ  Y7, Y6, Y11; \
	VPUNPCKLQDQ Y10, Y8, Y4; \
	VPUNPCKHQDQ Y10, Y8, Y5; \
	VPUNPCKLQDQ Y11, Y9, Y6; \
	VPUNPCKHQDQ Y11, Y9, Y7; \
	VMOVDQU     Y4, WORD_AT(4*quarter); \
	VMOVDQU     Y5, WORD_AT(4*quarter+1); \
	VMOVDQU     Y6, WORD_AT(4*quarter+2); \
	VMOVDQU     Y7, WORD_AT(4*quarter+3)

// These macros add the functions of RFC 1321, section 3.4, to a. They use b as late as possible, because it
// is the result of the previous step.
#define ADD_F(a, b, c, d) \
	VPXOR  c, d, Y12; \
	VPAND  b, Y12, Y12; \
	VPXOR  d, Y12, Y12; \
	VPADDD Y12, a, a

#define ADD_G(a, b, c, d) \
	VPANDN c, d, Y12; \
	VPADDD Y12, a, a; \
	VPAND  b, d, Y12; \
	VPADDD Y12, a, a

#define ADD_H(a, b, c, d) \
	VPXOR  c, d, Y12; \
	VPXOR  b, Y12, Y12; \
	VPADDD Y12, a, a

// Every bit of Y14 is set.
#define ADD_I(a, b, c, d) \
	VPXOR  Y14, d, Y12; \
	VPOR   b, Y12, Y12; \
	VPXOR  c, Y12, Y12; \
	VPADDD Y12, a, a

// ROTATE_SHIFTS rotates the elements of a to the left.
#define ROTATE_SHIFTS(shift, a) \
	VPSLLD $shift, a, Y12; \
	VPSRLD $(32-shift), a, a; \
	VPOR   Y12, a, a

// AVX-512 has one instruction for the rotation, and one for any function of three bits, given as the truth table
// for d, b and c. Registers of 256 bits have more ports than those of 512, and a batch seldom has more than eight inputs.
#define ROTATE_AVX512(shift, a) VPROLD $shift, a, a

#define ADD_TABLE(table, a, b, c, d) \
	VMOVDQA    d, Y12; \
	VPTERNLOGD $table, c, b, Y12; \
	VPADDD     Y12, a, a

#define ADD_F_AVX512(a, b, c, d) ADD_TABLE(0xb8, a, b, c, d)
#define ADD_G_AVX512(a, b, c, d) ADD_TABLE(0xca, a, b, c, d)
#define ADD_H_AVX512(a, b, c, d) ADD_TABLE(0x96, a, b, c, d)
#define ADD_I_AVX512(a, b, c, d) ADD_TABLE(0x65, a, b, c, d)

// STEP computes a = b + ((a + function(b, c, d) + word + sines[index]) <<< shift).
#define STEP(addFunction, rotate, a, b, c, d, word, index, shift) \
	VPBROADCASTD ·sines+(4*index)(SB), Y13; \
	VPADDD       WORD_AT(word), Y13, Y13; \
	VPADDD       Y13, a, a; \
	addFunction(a, b, c, d); \
	rotate(shift, a); \
	VPADDD       b, a, a

#define STEPS(addFunction, rotate, s0, s1, s2, s3, index, w0, w1, w2, w3) \
	STEP(addFunction, rotate, Y0, Y1, Y2, Y3, w0, (index+0), s0); \
	STEP(addFunction, rotate, Y3, Y0, Y1, Y2, w1, (index+1), s1); \
	STEP(addFunction, rotate, Y2, Y3, Y0, Y1, w2, (index+2), s2); \
	STEP(addFunction, rotate, Y1, Y2, Y3, Y0, w3, (index+3), s3)

// HASH_BLOCKS hashes CX bytes of the inputs at SI into the state at DI.
#define HASH_BLOCKS(addF, addG, addH, addI, rotate) \
	XORQ     DX, DX; \
	LEAQ     31(SP), R8; \
	ANDQ     $-32, R8; \
	VPCMPEQD Y14, Y14, Y14; \
	VMOVDQU  0(DI), Y0; \
	VMOVDQU  32(DI), Y1; \
	VMOVDQU  64(DI), Y2; \
	VMOVDQU  96(DI), Y3; \
loop: \
	TRANSPOSE_QUARTER(0); \
	STEPS(addF, rotate, 7, 12, 17, 22, 0, 0, 1, 2, 3); \
	TRANSPOSE_QUARTER(1); \
	STEPS(addF, rotate, 7, 12, 17, 22, 4, 4, 5, 6, 7); \
	TRANSPOSE_QUARTER(2); \
	STEPS(addF, rotate, 7, 12, 17, 22, 8, 8, 9, 10, 11); \
	TRANSPOSE_QUARTER(3); \
	STEPS(addF, rotate, 7, 12, 17, 22, 12, 12, 13, 14, 15); \
	STEPS(addG, rotate, 5, 9, 14, 20, 16, 1, 6, 11, 0); \
	STEPS(addG, rotate, 5, 9, 14, 20, 20, 5, 10, 15, 4); \
	STEPS(addG, rotate, 5, 9, 14, 20, 24, 9, 14, 3, 8); \
	STEPS(addG, rotate, 5, 9, 14, 20, 28, 13, 2, 7, 12); \
	STEPS(addH, rotate, 4, 11, 16, 23, 32, 5, 8, 11, 14); \
	STEPS(addH, rotate, 4, 11, 16, 23, 36, 1, 4, 7, 10); \
	STEPS(addH, rotate, 4, 11, 16, 23, 40, 13, 0, 3, 6); \
	STEPS(addH, rotate, 4, 11, 16, 23, 44, 9, 12, 15, 2); \
	STEPS(addI, rotate, 6, 10, 15, 21, 48, 0, 7, 14, 5); \
	STEPS(addI, rotate, 6, 10, 15, 21, 52, 12, 3, 10, 1); \
	STEPS(addI, rotate, 6, 10, 15, 21, 56, 8, 15, 6, 13); \
	STEPS(addI, rotate, 6, 10, 15, 21, 60, 4, 11, 2, 9); \
	VPADDD  0(DI), Y0, Y0; \
	VPADDD  32(DI), Y1, Y1; \
	VPADDD  64(DI), Y2, Y2; \
	VPADDD  96(DI), Y3, Y3; \
	VMOVDQU Y0, 0(DI); \
	VMOVDQU Y1, 32(DI); \
	VMOVDQU Y2, 64(DI); \
	VMOVDQU Y3, 96(DI); \
	ADDQ $64, DX; \
	CMPQ DX, CX; \
	JB   loop; \
	VZEROUPPER

// func hashBlocksAVX2(state *laneStates, inputs *[laneCount]*byte, length int)
TEXT ·hashBlocksAVX2(SB), 0, $544-24
	MOVQ state+0(FP), DI
	MOVQ inputs+8(FP), SI
	MOVQ length+16(FP), CX
	HASH_BLOCKS(ADD_F, ADD_G, ADD_H, ADD_I, ROTATE_SHIFTS)
	RET

// func hashBlocksAVX512(state *laneStates, inputs *[laneCount]*byte, length int)
TEXT ·hashBlocksAVX512(SB), 0, $544-24
	MOVQ state+0(FP), DI
	MOVQ inputs+8(FP), SI
	MOVQ length+16(FP), CX
	HASH_BLOCKS(ADD_F_AVX512, ADD_G_AVX512, ADD_H_AVX512, ADD_I_AVX512, ROTATE_AVX512)
	RET
