package jigsaw.wire.keys;

import jigsaw.core.bytes.ByteWriter;
import jigsaw.core.log.Marker;

/**
 * The exact bytes that an agent signs. Each starts with its purpose, so none passes for another.
 */
final class Statements {
  private Statements() {}

  static byte[] hello(String mission, String agent, byte[] binding) {
    return begin("jigsaw hello 1", mission, agent).blob(binding).toBytes();
  }

  static byte[] marker(String mission, String agent, Marker marker) {
    return marker.writeSigned(begin("jigsaw marker 1", mission, agent)).toBytes();
  }

  static byte[] gatewayReport(String mission, String agent, String report) {
    return begin("jigsaw gateway report 1", mission, agent).text(report).toBytes();
  }

  private static ByteWriter begin(String purpose, String mission, String agent) {
    return new ByteWriter(128).text(purpose).text(mission).text(agent);
  }
}
