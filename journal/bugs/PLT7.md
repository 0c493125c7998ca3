# PLT7: an application built for 0.2.1 loaded the 0.3.0 library and read wrong attributes

**Found by** an independent model-run test of the package.

**How it showed.** After the documented upgrade, every call of the file-system example succeeded, but `modification_time` held the access time.

**Cause.** 0.3.0 inserted members into `Attributes` and four other public structures, and kept the soname `libminitx.so.0`, which held only the major version.

**Fix.** The soname holds the major and the minor version: `libminitx.so.0.4`. A patch release must not change a public type.
No link with the old name is installed, because a program that asks for it may have either layout.

**Rejected.** `SameMinorVersion` for the CMake package. That check concerns source code, which stays compatible, and it would break `find_package(minitx 0.3)` for no gain.

**Cost.** C and C++ applications must be rebuilt, and a Python package from `pip` reinstalled, for each minor release.

**Test.** `test_application_of_an_earlier_release_does_not_load_the_library`.
