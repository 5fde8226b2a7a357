#include "textflag.h"

// Multiplies the lanes of sum by the multipliers in Z4, and adds later. VPTERNLOGQ $0x96 is the XOR of three operands.
#define FOLD(sum, later) \
	VPCLMULQDQ $0x00, Z4, sum, Z5;  \
	VPCLMULQDQ $0x11, Z4, sum, sum; \
	VPTERNLOGQ $0x96, later, Z5, sum

// Adds one 128-bit lane of Z0 to the CRC register in AX.
#define ADD_LANE(index) \
	VEXTRACTI32X4 $index, Z0, X1; \
	VMOVQ         X1, BX;         \
	VPEXTRQ       $1, X1, DX;     \
	CRC32Q        BX, AX;         \
	CRC32Q        DX, AX

// func foldBatches(data []byte, byBatch, byRegister *multipliers, state uint32) uint32
TEXT ·foldBatches(SB), NOSPLIT, $0-52
	MOVQ            data_base+0(FP), SI
	MOVQ            data_len+8(FP), CX
	MOVQ            byBatch+24(FP), BX
	MOVL            state+40(FP), AX
	VBROADCASTI32X4 (BX), Z4
	VMOVD           AX, X0
	VPXORQ          (SI), Z0, Z0
	VMOVDQU64       64(SI), Z1
	VMOVDQU64       128(SI), Z2
	VMOVDQU64       192(SI), Z3
	JMP             check

loop:
	FOLD(Z0, 0(SI))
	FOLD(Z1, 64(SI))
	FOLD(Z2, 128(SI))
	FOLD(Z3, 192(SI))

check:
	ADDQ $256, SI
	SUBQ $256, CX
	CMPQ CX, $256
	JGE  loop

	MOVQ            byRegister+32(FP), BX
	VBROADCASTI32X4 (BX), Z4
	FOLD(Z0, Z1)
	FOLD(Z0, Z2)
	FOLD(Z0, Z3)
	JMP             checkRegister

loopRegister:
	FOLD(Z0, 0(SI))
	ADDQ $64, SI

checkRegister:
	SUBQ $64, CX
	JGE  loopRegister

	XORL            AX, AX
	ADD_LANE(0)
	ADD_LANE(1)
	ADD_LANE(2)
	ADD_LANE(3)
	MOVL            AX, ret+48(FP)
	VZEROUPPER
	RET
