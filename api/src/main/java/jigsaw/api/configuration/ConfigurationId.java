package jigsaw.api.configuration;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * Names one configuration. The revision alone would not: after a restore from backups, or an
 * overridden gate, the control group may give a number out a second time.
 *
 * @param digest of the audit entry that made the revision
 */
public record ConfigurationId(long revision, int digest) {
  public static ConfigurationId of(Configuration configuration) {
    if (configuration.audit().isEmpty()) {
      return new ConfigurationId(configuration.revision(), 0);
    }
    return new ConfigurationId(configuration.revision(), digestOf(configuration.audit().getLast()));
  }

  static int digestOf(AuditEntry entry) {
    return Objects.hash(entry.atMs(), entry.order().id());
  }

  public Optional<Configuration> among(List<Configuration> candidates) {
    return candidates.stream().filter(candidate -> of(candidate).equals(this)).findFirst();
  }

  public ByteWriter write(ByteWriter out) {
    return out.varint(revision).int32(digest);
  }

  public static ConfigurationId read(ByteReader in) {
    return new ConfigurationId(in.varint(), in.int32());
  }
}
