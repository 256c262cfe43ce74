# The time and the count of gates may depend on a value that one operator may read (finding 1433, open)

**How it showed.** The documents admitted it. Such a value is computed on in plaintext, so it can shape the circuit.

**Why it is not mended.** The compiler would have to keep every value that is not public out of the circuit's shape. That changes how rules are compiled, and was not built.

**Test.** None. It has not been reproduced.
