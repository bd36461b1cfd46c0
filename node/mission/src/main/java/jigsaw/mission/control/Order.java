package jigsaw.mission.control;

import jigsaw.core.bytes.ByteReader;
import jigsaw.core.bytes.ByteWriter;

/**
 * Who asks for a change, and why.
 *
 * @param id chosen by the sender; an order that is sent again with the same id counts once
 */
public record Order(String id, String who, String action, String reason) {
  void write(ByteWriter out) {
    out.text(id).text(who).text(action).text(reason);
  }

  static Order read(ByteReader in) {
    return new Order(in.text(), in.text(), in.text(), in.text());
  }
}
