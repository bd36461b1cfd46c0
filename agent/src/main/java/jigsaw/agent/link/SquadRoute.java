package jigsaw.agent.link;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import jigsaw.core.log.Marker;
import jigsaw.host.Dialer;
import jigsaw.wire.agent.FromAgent;
import jigsaw.wire.agent.ToAgent;

/**
 * How one agent reaches its squad's replicas.
 *
 * @param cluster the nodes that it was enrolled with
 * @param nodes the replicas, the most preferred first
 * @param hello signs a Hello for a link's binding
 * @param signer signs a marker
 */
public record SquadRoute(
    ToAgent.Nodes cluster,
    List<Integer> nodes,
    Dialer dialer,
    Function<byte[], FromAgent.Hello> hello,
    UnaryOperator<Marker> signer) {}
