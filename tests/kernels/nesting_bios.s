# A guest in place of the BIOS. It counts its boots, turns SVM on if it has that, and then reports for ever whether it has.
        .code16
        .set BOOTS, 0x500
        .set TURNS, 0x504
        .set HAS_SVM, 0x508
        .set EFER, 0xc0000080
start:  incl BOOTS
turn:   movl $0x80000001, %eax
        cpuid
        shrl $2, %ecx
        andl $1, %ecx
        movl %ecx, HAS_SVM
        jz 1f
        movl $EFER, %ecx
        rdmsr
        btsl $12, %eax
        wrmsr
1:      incl TURNS
        jmp turn
        .org 0xfff0
        ljmp $0xf000, $start
        .org 0x10000
