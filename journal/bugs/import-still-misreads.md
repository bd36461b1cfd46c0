# `import` still read west as east, and dropped rows

**Found by** an independent tester (a model).

**How it showed.** Columns with `O`, `NW` or one void row were ignored. Two stray quotation marks swallowed short rows.

**Cause.** Both checks wanted the whole column, or every row, to fit a pattern.

**Fix.** One cell that could turn a sign makes its column a question, unless the heading names a direction. A cell of several lines is refused if it holds separators and two numbers.

**Test.** `HemisphereTest`, `MisreadInputTest`.

**Cost.** More questions, and a note of several lines that looks like rows is refused.
