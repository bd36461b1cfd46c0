package jigsaw.agent.link;

import jigsaw.agent.spool.ClusterCache;
import jigsaw.wire.HistoryStamp;
import jigsaw.wire.agent.ToAgent;

/** Keeps what nodes say of the cluster itself, so that the agent's next run can find them. */
public abstract class CachingListener implements Uplink.Listener {
  private final ClusterCache cache;
  private final int squad;

  protected CachingListener(ClusterCache cache, int squad) {
    this.cache = cache;
    this.squad = squad;
  }

  /** Tells a new uplink what earlier runs have heard. */
  public void restoreTo(Uplink uplink) {
    ToAgent.Moved moved = cache.whereIs(squad);
    if (moved != null) {
      uplink.recall(moved);
    }
    uplink.recall(cache.nodes());
    cache.partner().ifPresent(uplink::recall);
  }

  @Override
  public void moved(ToAgent.Moved moved) {
    cache.keep(squad, moved);
  }

  @Override
  public void nodesChanged(ToAgent.Nodes nodes) {
    cache.keep(nodes);
  }

  @Override
  public void partnered(ToAgent.Partner partner) {
    cache.keep(partner);
  }

  @Override
  public void stamped(HistoryStamp stamp) {
    cache.keep(stamp);
  }
}
