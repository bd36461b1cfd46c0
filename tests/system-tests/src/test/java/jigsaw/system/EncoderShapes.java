package jigsaw.system;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What classes write, as read from their code: each method's writes in order, with the constants
 * that they take. Names of methods and variables are no part of it, so that renaming them changes
 * nothing.
 *
 * @param digests by class, by stored enum and by schema
 * @param gates by class, the constants of the enum of changes that it asks
 */
record EncoderShapes(SortedMap<String, String> digests, Map<String, Set<String>> gates) {
  private static final Set<String> NO_WRITES =
      Set.of("<init>", "toBytes", "size", "array", "reset");

  static EncoderShapes of(Stream<Class<?>> classes, Class<?> changes) {
    EncoderShapes shapes = new EncoderShapes(new TreeMap<>(), new HashMap<>());
    classes.forEach(type -> shapes.add(type, changes));
    return shapes;
  }

  void addSchema(String name, String text) {
    put(name, text.replaceAll("//.*|\\s", ""));
  }

  private void add(Class<?> type, Class<?> changes) {
    ClassModel model = parse(type);
    List<String> parts = new ArrayList<>();
    model.fields().stream()
        .filter(field -> field.fieldName().stringValue().endsWith("FORMAT"))
        .forEach(
            field ->
                field
                    .findAttribute(Attributes.constantValue())
                    .ifPresent(value -> parts.add(value.constant().constantValue().toString())));
    for (MethodModel method : model.methods()) {
      List<Instruction> code =
          method.code().stream()
              .flatMap(body -> body.elementStream())
              .filter(Instruction.class::isInstance)
              .map(Instruction.class::cast)
              .toList();
      List<Number> constants = new ArrayList<>();
      StringBuilder writes = new StringBuilder();
      for (int i = 0; i < code.size(); i++) {
        if (code.get(i) instanceof InvokeInstruction call && i > 0) {
          writes.append(written(call, constants));
          constants.clear();
          addEnumReadBy(call, code.get(i - 1));
        } else if (code.get(i) instanceof ConstantInstruction given
            && given.constantValue() instanceof Number number) {
          constants.add(number);
        } else if (code.get(i) instanceof FieldInstruction field
            && field.owner().asInternalName().equals(changes.getName().replace('.', '/'))) {
          gates.computeIfAbsent(nameOf(type), _ -> new TreeSet<>()).add(field.name().stringValue());
        }
      }
      parts.add(writes.toString());
    }
    parts.removeIf(String::isEmpty);
    if (!parts.isEmpty()) {
      put(nameOf(type), parts.stream().sorted().toList().toString());
    }
  }

  private static String written(InvokeInstruction call, List<Number> constants) {
    String owner = call.owner().asInternalName();
    String name = call.name().stringValue();
    if ((owner.endsWith("/ByteWriter") && !NO_WRITES.contains(name))
        || (owner.endsWith("/ByteBuffer") && name.startsWith("put"))) {
      return name + constants + " ";
    }
    return call.type().stringValue().matches("\\(.*/ByteWriter;.*\\).*") ? "part " : "";
  }

  /** A choice is stored as its position. */
  private void addEnumReadBy(InvokeInstruction call, Instruction before) {
    if (call.owner().asInternalName().endsWith("/ByteReader")
        && before instanceof InvokeInstruction values
        && values.name().equalsString("values")) {
      try {
        Class<?> type = Class.forName(values.owner().asInternalName().replace('/', '.'));
        put(nameOf(type), Arrays.toString(type.getEnumConstants()));
      } catch (ClassNotFoundException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private void put(String name, String shape) {
    digests.put(name, HexFormat.of().toHexDigits(shape.hashCode()));
  }

  static String nameOf(Class<?> type) {
    return type.getName().substring(type.getPackageName().length() + 1);
  }

  private static ClassModel parse(Class<?> type) {
    try (InputStream file = type.getResourceAsStream(nameOf(type) + ".class")) {
      return ClassFile.of().parse(file.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
