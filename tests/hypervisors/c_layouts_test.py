"""QEMU and the kernel are C. Each of their ioctl numbers and structures that the code names must be the same in C++."""

import re
import tempfile
import unittest
from pathlib import Path

from tests.harness.processes import ROOT, run

COMPILERS = {"c": ["clang-19", "-xc", "-D_GNU_SOURCE"], "c++": ["clang++-19", "-xc++", "-std=c++23"]}


def code_without_comments() -> str:
    files = [file for folder in ("src", "lab") for pattern in ("*.cc", "*.h") for file in (ROOT / folder).rglob(pattern)]
    return re.sub(r"//.*", "", "".join(file.read_text() for file in files))


class SharedWithC(unittest.TestCase):
    def values(self, language: str, includes: str, expressions: list[str]) -> dict[str, str]:
        program = Path(self.enterContext(tempfile.TemporaryDirectory())) / "print"
        prints = "".join(f'printf("%lu\\n", (unsigned long)({expression}));' for expression in expressions)
        run(*COMPILERS[language], "-o", program, "-", input=f"{includes}\n#include <stddef.h>\n#include <stdio.h>\nint main() {{ {prints} }}")
        return dict(zip(expressions, run(program).stdout.split(), strict=True))

    def test_requests_and_structures_have_the_values_and_sizes_that_c_gives_them(self) -> None:
        code = code_without_comments()
        names = set(re.findall(r"\w+", re.sub(r"#include.*|offsetof\(\w+", "", code)))
        includes = "\n".join(sorted(set(re.findall(r"#include <(?:linux/\w+|sys/ioctl|sys/socket|sys/uio|liburing)\.h>", code))))
        declarations = run(*COMPILERS["c"], "-E", "-dD", "-", input=includes).stdout
        requests = names & set(re.findall(r"#define (\w+)\s+_IO[RW]*\(", declarations))
        declared = set(re.findall(r"struct (\w+)\s*{", declarations))
        structures = names & declared
        offsets = [f"offsetof(struct {name}, {field})" for name, field in re.findall(r"offsetof\((\w+), (\w+)\)", code) if name in declared]
        self.assertLessEqual({"UFFDIO_COPY", "KVM_RUN", "kvm_cpuid_entry2", "iocb", "io_uring_sqe", "cmsghdr"}, requests | structures)

        expressions = [*requests, *offsets, *(f"sizeof(struct {name})" for name in structures)]
        in_c, in_cxx = (self.values(language, includes, expressions) for language in COMPILERS)
        self.assertEqual([name for name in expressions if in_c[name] != in_cxx[name]], [])


if __name__ == "__main__":
    unittest.main()
