# Module boundaries

## Undeclared dependencies

All of `src/` is on every include path, and static libraries resolve symbols only when a program is linked. A module could therefore
use any other.

| Option | Result |
|---|---|
| An `include/` directory in each module | Not tried. It separates each header from its source. |
| One directory of symbolic links per module in the build tree | Not tried. The compiler would enforce the rule, but its messages and the debug information would name the links. |
| Compare each module's `#include` lines with its direct and indirect dependencies before archiving it | Chosen. The message names the file and the missing dependency. |

The first run found five modules with undeclared dependencies: `protocol` and `storage` on `config`, `node` on `storage`, `etcd` on
`manager`, and `fs_journal` on `runtime`. All of them already respected the layers.

## The switch that disables a safety rule

The simulator disables one rule at a time. The switch was a writable variable in a header, so the servers and `libminitx.so` had it too.

| Option | Result |
|---|---|
| A macro in builds with tests | Rejected. The package is made from such a build. |
| Compile seven modules twice | Rejected. It lengthens the build, and the simulator would no longer run the shipped object files. |
| A weak `is_rule_enabled` that returns true, which the simulator replaces at link time | Chosen. Each check costs a function call, which was not measured. A test looks for the variable in the shipped files. |

## Two types with one name

Most modules share the namespace `minitx`, and the linker merges the inline members of equally named classes without a warning. A rename
to `FailureDetector` collided with a class that another module had just gained, and could crash a follower on destruction. A search then found
`LockOwner` and `NetworkOptions` defined twice as well. `-Wodr` needs link-time optimization, which the build does not use, so
`test_type_names.py` compares the names in the headers.
