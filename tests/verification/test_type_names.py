"""No two headers define the same type.

The linker accepts that, and silently uses one type's inline destructor for both.
"""

import re
from collections import defaultdict
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
# clang-format leaves what is directly in a namespace unindented.
DECLARATION = re.compile(
    r"^(?:namespace (?P<opened>[\w:]+) \{|\}  // namespace (?P<closed>[\w:]+)"
    r"|(?:class|struct|enum class) (?:\[\[\w+\]\] )?(?P<type>\w+)(?: [^;{]*)? \{)",
    re.MULTILINE,
)


def list_types(text):
    namespaces = []
    for match in DECLARATION.finditer(text):
        if match["opened"]:
            namespaces.append(match["opened"])
        elif match["closed"]:
            namespaces.pop()
        else:
            yield "::".join([*namespaces, match["type"]])


def test_each_type_is_defined_in_one_header():
    headers_by_type = defaultdict(set)
    for header in [*REPOSITORY.glob("src/**/*.h"), *REPOSITORY.glob("include/**/*.h")]:
        for name in list_types(header.read_text()):
            headers_by_type[name].add(str(header.relative_to(REPOSITORY)))
    assert headers_by_type["minitx::Status"] == {"include/minitx/status.h"}
    assert {name: headers for name, headers in headers_by_type.items() if len(headers) > 1} == {}
