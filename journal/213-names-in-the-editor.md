# Names in the editor

## The problem
The language server showed errors and labels, but it could not complete, find or rename a name, and its hover went blank at the first error. It had never run in an editor.

## Where names are resolved
Both options were weighed, and only the second was built, so there are no figures to compare.

| option | why not, or why |
| --- | --- |
| Record each name's definition during lowering | Lowering runs the program symbolically. It never enters a function that nothing calls, and it does not start while there is a syntax error. A rename would miss uses |
| Walk the syntax tree in the server | Chosen. It sees all code that parses, and the parser already skips a broken statement |

The price is a second copy of the rules of scope, which knows no types. To keep the copies in step, a test renames each variable and item of the rules in `examples/` (184 names today)
and requires the same core form afterwards. Records are structural, so without types the server cannot tell which `price` is which, and it refuses to rename a field.

## A rename can leak
In `output n to a`, renaming the variable `a` to `all` gives a program that compiles and publishes `n`. So "it still compiles" is no test of a rename. The server applies the edits,
resolves the new text, and refuses unless every name refers to the definition that it did before. That one comparison covers capture in both directions, the library and the words of labels.
For the same reason no quick fix writes a `declassify`.

## Broken files
Completion puts a placeholder at the cursor, closes the open brackets, and tries a few endings until the statement parses. A parser that keeps partial trees would be more general,
but it would complicate the one that nodes trust. The first list of endings missed `let x: ` and a `let` in an unclosed block, which tests found.

Labels exist only for an accepted program. Hover takes them from the last accepted version, for text before the first change or after the last, and says that they may be out of date.

## What was tried in an editor
`editors/neovim/check.lua` passes in headless Neovim 0.7.2. The set-up that we had documented needs 0.11, which Debian's package is too old for.
The VS Code extension was tried once in code-server 4.96: errors, a quick fix, go to definition, rename and completion worked. The desktop application was not run.
