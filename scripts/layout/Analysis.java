import com.sun.source.tree.ClassTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.ExpressionTree;
import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.LambdaExpressionTree;
import com.sun.source.tree.MemberReferenceTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreePath;
import com.sun.source.util.TreePathScanner;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.ElementFilter;
import javax.tools.Diagnostic;
import javax.tools.DiagnosticCollector;
import javax.tools.JavaFileObject;
import javax.tools.ToolProvider;

/**
 * Asks the compiler what the text alone does not show: {@code Analysis FOLDER CLASS_PATH PATTERN}.
 * It prints these lines, in which a file is given by its class's name, and a position in code
 * points.
 *
 * <ul>
 *   <li>{@code uses FILE OWNER POSITION}: the file needs that declaration, which is not public.
 *   <li>{@code follows OWNER POSITION OTHER POSITION}: if the first is public, so must the other
 *       be.
 *   <li>{@code name FILE POSITION NAME KIND OWNER}: a name that matches the pattern, and that the
 *       owner declares. Names from libraries and from Protobuf are left out, as are the constants
 *       of enums, which are stored and shown by name.
 * </ul>
 */
final class Analysis {
  private record Declaration(String file, int position) {
    @Override
    public String toString() {
      return file + " " + position;
    }
  }

  private final JavacTask task;
  private final Trees trees;
  private final Pattern wanted;
  private final Map<Element, Declaration> declarations = new HashMap<>();
  private final Set<String> lines = new LinkedHashSet<>();

  private Analysis(JavacTask task, Pattern wanted) {
    this.task = task;
    this.wanted = wanted;
    trees = Trees.instance(task);
  }

  public static void main(String[] arguments) throws IOException {
    var compiler = ToolProvider.getSystemJavaCompiler();
    var problems = new DiagnosticCollector<JavaFileObject>();
    List<Path> files;
    try (Stream<Path> all = Files.list(Path.of(arguments[0]))) {
      files = all.sorted().toList();
    }
    JavacTask task =
        (JavacTask)
            compiler.getTask(
                null,
                null,
                problems,
                List.of("-proc:none", "-encoding", "UTF-8", "-cp", arguments[1]),
                null,
                compiler.getStandardFileManager(null, null, null).getJavaFileObjectsFromPaths(files));
    Analysis analysis = new Analysis(task, Pattern.compile(arguments[2]));
    List<FileScan> scans = new ArrayList<>();
    for (CompilationUnitTree unit : task.parse()) {
      scans.add(analysis.new FileScan(unit));
    }
    task.analyze();
    var errors =
        problems.getDiagnostics().stream().filter(one -> one.getKind() == Diagnostic.Kind.ERROR);
    if (errors.peek(System.err::println).toList().size() > 0) {
      System.exit(1);
    }
    scans.forEach(scan -> scan.forEachNode(scan::noteDeclaration));
    scans.forEach(scan -> scan.forEachNode(scan::noteUse));
    System.out.println(String.join("\n", analysis.lines));
  }

  private static boolean isClosed(Element element) {
    return !element.getModifiers().contains(Modifier.PUBLIC)
        && !element.getModifiers().contains(Modifier.PRIVATE);
  }

  /** The methods that this one overrides, the nearest first. */
  private List<ExecutableElement> overridden(ExecutableElement method) {
    TypeElement owner = (TypeElement) method.getEnclosingElement();
    List<ExecutableElement> found = new ArrayList<>();
    List<TypeMirror> above = new ArrayList<>(task.getTypes().directSupertypes(owner.asType()));
    for (int i = 0; i < above.size(); i++) {
      ElementFilter.methodsIn(task.getTypes().asElement(above.get(i)).getEnclosedElements())
          .stream()
          .filter(other -> task.getElements().overrides(method, other, owner))
          .forEach(found::add);
      above.addAll(task.getTypes().directSupertypes(above.get(i)));
    }
    return found;
  }

  private final class FileScan {
    private final CompilationUnitTree unit;
    private final String file;
    private final String text;
    private final Set<Element> needed = new HashSet<>();

    FileScan(CompilationUnitTree unit) {
      this.unit = unit;
      file = unit.getSourceFile().getName().replaceAll(".*/|\\.java$", "");
      try {
        text = unit.getSourceFile().getCharContent(true).toString();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void forEachNode(java.util.function.Consumer<TreePath> action) {
      new TreePathScanner<Void, Void>() {
        @Override
        public Void scan(Tree tree, Void nothing) {
          if (tree != null) {
            action.accept(new TreePath(getCurrentPath(), tree));
          }
          return super.scan(tree, nothing);
        }
      }.scan(new TreePath(unit), null);
    }

    /** What the compiler has added, such as a default constructor, has no end in the text. */
    void noteDeclaration(TreePath path) {
      Tree tree = path.getLeaf();
      boolean declares =
          tree instanceof ClassTree || tree instanceof MethodTree || tree instanceof VariableTree;
      if (declares && end(tree) >= 0) {
        declarations.put(
            trees.getElement(path), new Declaration(file, text.codePointCount(0, start(tree))));
      }
    }

    void noteUse(TreePath path) {
      Tree tree = path.getLeaf();
      if (tree instanceof ExpressionTree || tree instanceof VariableTree) {
        need(trees.getTypeMirror(path), 0);
      }
      Element element = tree instanceof LambdaExpressionTree ? null : trees.getElement(path);
      if (element == null) {
        return;
      }
      need(element);
      if (tree instanceof MethodTree && declarations.containsKey(element)) {
        noteWhatItFollows((ExecutableElement) element);
      }
      String name = element.getSimpleName().toString();
      if (element.getKind() == ElementKind.CONSTRUCTOR && !(tree instanceof MemberReferenceTree)) {
        element = element.getEnclosingElement();
        name = element.getSimpleName().toString();
      }
      if (wanted.matcher(name).find() && end(tree) >= 0) {
        noteName(tree, element, name);
      }
    }

    private void noteWhatItFollows(ExecutableElement method) {
      List<Element> leaders = new ArrayList<>(overridden(method));
      leaders.forEach(this::need);
      if (task.getElements().isCanonicalConstructor(method)) {
        leaders.add(method.getEnclosingElement());
      }
      for (Element leader : leaders) {
        if (isClosed(method) && declarations.containsKey(leader)) {
          lines.add("follows " + declarations.get(leader) + " " + declarations.get(method));
        }
      }
    }

    private void noteName(Tree tree, Element element, String name) {
      int position =
          switch (tree) {
            case IdentifierTree _, MemberSelectTree _, MemberReferenceTree _ ->
                end(tree) - name.length();
            case ClassTree type -> find(name, start(tree), type.getModifiers());
            case MethodTree method ->
                find(name, start(tree), method.getModifiers(), method.getReturnType());
            case VariableTree variable ->
                find(name, start(tree), variable.getModifiers(), variable.getType());
            default -> -1;
          };
      String kind = element instanceof TypeElement ? "type" : "variable";
      if (element instanceof ExecutableElement method && !isAccessor(method)) {
        kind = "method";
        List<ExecutableElement> above = overridden(method);
        element = above.isEmpty() ? method : above.getLast();
      }
      Declaration owner = declarations.get(task.getElements().getOutermostTypeElement(element));
      if (owner != null
          && element.getKind() != ElementKind.ENUM_CONSTANT
          && text.startsWith(name, position)) {
        lines.add(
            "name %s %d %s %s %s"
                .formatted(file, text.codePointCount(0, position), name, kind, owner.file()));
      }
    }

    private boolean isAccessor(ExecutableElement method) {
      return task.getElements().recordComponentFor(method) != null;
    }

    private int find(String name, int start, Tree... before) {
      int from = start;
      for (Tree part : before) {
        from = Math.max(from, part == null ? -1 : end(part));
      }
      Matcher word = Pattern.compile("\\b" + name + "\\b").matcher(text);
      return word.find(from) ? word.start() : -1;
    }

    /** A type that an expression has must be accessible even where the code does not name it. */
    private void need(TypeMirror type, int depth) {
      if (type instanceof ArrayType array) {
        need(array.getComponentType(), depth);
      } else if (type instanceof DeclaredType declared && depth < 4) {
        need(declared.asElement());
        declared.getTypeArguments().forEach(argument -> need(argument, depth + 1));
      }
    }

    private void need(Element element) {
      if (element == null || !needed.add(element)) {
        return;
      }
      Declaration declaration = declarations.get(element);
      if (declaration != null && !declaration.file().equals(file) && isClosed(element)) {
        boolean isAnonymous = element.getSimpleName().isEmpty();
        if (!isAnonymous && !element.getEnclosingElement().getKind().isExecutable()) {
          lines.add("uses " + file + " " + declaration);
        }
      }
      if (element.getEnclosingElement() instanceof TypeElement owner) {
        need(owner);
      }
    }

    private int start(Tree tree) {
      return (int) trees.getSourcePositions().getStartPosition(unit, tree);
    }

    private int end(Tree tree) {
      return (int) trees.getSourcePositions().getEndPosition(unit, tree);
    }
  }
}
