package jigsaw.robot.importing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jigsaw.files.text.InputException;

/** Files made in a folder, all or none, and never over a user's own. */
public final class NewFiles implements AutoCloseable {
  private final Path folder;
  private final List<Path> made = new ArrayList<>();

  public NewFiles(Path folder) throws IOException {
    if (Files.isRegularFile(folder)) {
      throw new InputException(folder.toString(), 0, "it is a file; name a folder");
    }
    this.folder = Files.createDirectories(folder);
  }

  /** The path for a file that the caller then writes. */
  public Path add(String name) {
    Path file = folder.resolve(name);
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new InputException(file.toString(), 0, "it exists already; name another folder");
    }
    made.add(file);
    return file;
  }

  public void keep() {
    made.clear();
  }

  /** Removes the files unless they were kept. */
  @Override
  public void close() throws IOException {
    for (Path file : made) {
      Files.deleteIfExists(file);
    }
  }
}
