# A C++ launcher of 0.4.0 crashed with the new library

Found by an independent model tester.

**Symptom.** After a package upgrade, the launcher died of SIGSEGV.

**Cause.** The layout of `Options` had changed, but the soname and the symbols' version had not.

**Fix.** The C++ symbols of both libraries have a version node per release, so the loader refuses the program. With lazy binding, it does so at the first call. The C symbols keep their node.
A new soname would also have stopped the C programs.

**Cost.** C++ programs of 0.5.0 need recompiling.

**Test.** `earlier_launcher_crashes_with_new_library`.
