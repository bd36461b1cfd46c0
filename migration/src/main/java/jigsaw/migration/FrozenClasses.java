package jigsaw.migration;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * Loads the classes of release 0.5.0, which have the same names as today's. Libraries are shared.
 */
final class FrozenClasses extends ClassLoader {
  static final FrozenClasses RELEASE = new FrozenClasses("release-0.5.0.jar");

  private final Map<String, byte[]> files = new HashMap<>();

  private FrozenClasses(String jar) {
    super(FrozenClasses.class.getClassLoader());
    try (ZipInputStream in = new ZipInputStream(FrozenClasses.class.getResourceAsStream(jar))) {
      for (ZipEntry file = in.getNextEntry(); file != null; file = in.getNextEntry()) {
        files.put(file.getName(), in.readAllBytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("jigsaw.")) {
      return super.loadClass(name, resolve);
    }
    byte[] code = files.get(name.replace('.', '/') + ".class");
    if (code == null) {
      throw new ClassNotFoundException(name);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : defineClass(name, code, 0, code.length);
  }

  /** The release finds its types of rule through a resource, and must not find today's. */
  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    byte[] content = files.get(name);
    if (content == null) {
      return Collections.emptyEnumeration();
    }
    URLStreamHandler handler =
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL url) {
            return new URLConnection(url) {
              @Override
              public void connect() {}

              @Override
              public InputStream getInputStream() {
                return new ByteArrayInputStream(content);
              }
            };
          }
        };
    return Collections.enumeration(List.of(URL.of(URI.create("frozen:/" + name), handler)));
  }
}
