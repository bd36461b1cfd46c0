package jigsaw.agent.mission;

import jigsaw.host.Dialer;
import jigsaw.wire.keys.SigningKey;

/** One agent of a group: its index in the roster, its key and its radio. */
public record Member(int agent, SigningKey key, Dialer dialer) {}
