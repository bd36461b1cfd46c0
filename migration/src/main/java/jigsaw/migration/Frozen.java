package jigsaw.migration;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jigsaw.core.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * An object or a class of release 0.5.0. No compiler can see both its types and today's, so it is
 * used by reflection, and its names can never change.
 */
record Frozen(Class<?> type, @Nullable Object value) {
  /** {@code name} is what follows {@code jigsaw.} */
  static Frozen type(String name) {
    try {
      return new Frozen(FrozenClasses.RELEASE.loadClass("jigsaw." + name), null);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  static Frozen of(@Nullable Object value) {
    return new Frozen(value == null ? Void.class : value.getClass(), value);
  }

  static Frozen reader(byte[] bytes) {
    return type("core.bytes.ByteReader").create(bytes);
  }

  /** An object of this interface. */
  Frozen implement(InvocationHandler handler) {
    return of(Proxy.newProxyInstance(FrozenClasses.RELEASE, new Class<?>[] {type}, handler));
  }

  Frozen create(Object... arguments) {
    Object[] plain = plain(arguments);
    Constructor<?> constructor = fitting(Arrays.stream(type.getDeclaredConstructors()), plain);
    return attempt(() -> constructor.newInstance(plain));
  }

  Frozen call(String name, Object... arguments) {
    Object[] plain = plain(arguments);
    Method method =
        fitting(
            Arrays.stream(type.getDeclaredMethods()).filter(one -> one.getName().equals(name)),
            plain);
    return attempt(() -> method.invoke(value, plain));
  }

  Frozen field(String name) {
    return attempt(
        () -> {
          Field field = type.getDeclaredField(name);
          field.setAccessible(true);
          return field.get(value);
        });
  }

  /** What that method writes to a {@code ByteWriter}. */
  byte[] written(String method) {
    Frozen out = type("core.bytes.ByteWriter").create();
    call(method, out);
    return out.call("toBytes").as();
  }

  /** The same for a {@code DeferredWriter}. */
  byte[] writtenDeferred() {
    Frozen out = type("core.bytes.DeferredWriter").create();
    call("write", out);
    return out.call("toBytes").as();
  }

  List<Frozen> items() {
    return this.<Collection<?>>as().stream().map(Frozen::of).toList();
  }

  long number() {
    return this.<Number>as().longValue();
  }

  /** For values of the platform's own types. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  <T> T as() {
    return (T) Objects.requireNonNull(value);
  }

  private static Object[] plain(Object[] arguments) {
    return Arrays.stream(arguments)
        .map(one -> one instanceof Frozen frozen ? frozen.value : one)
        .toArray();
  }

  private <T extends Executable> T fitting(Stream<T> candidates, Object[] arguments) {
    List<T> fitting =
        candidates
            .filter(one -> one.getParameterCount() == arguments.length)
            .filter(
                one ->
                    IntStream.range(0, arguments.length)
                        .allMatch(i -> fits(one.getParameterTypes()[i], arguments[i])))
            .toList();
    if (fitting.size() != 1) {
      throw new IllegalStateException(type + " has these for the arguments: " + fitting);
    }
    fitting.getFirst().setAccessible(true);
    return fitting.getFirst();
  }

  private static boolean fits(Class<?> parameter, Object argument) {
    return parameter.isPrimitive()
        ? argument instanceof Number || argument instanceof Boolean
        : parameter.isInstance(argument);
  }

  private interface Reflection {
    @Nullable Object get() throws ReflectiveOperationException;
  }

  private static Frozen attempt(Reflection reflection) {
    try {
      return of(reflection.get());
    } catch (InvocationTargetException e) {
      if (type("core.bytes.MalformedException").type.isInstance(e.getCause())) {
        throw new MalformedException(String.valueOf(e.getCause()));
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
